# A failed read of a secret was not reported as one

**Found by** an independent test of disk faults at a start.

**Cause.** Keys and certificates went to their parsers as files, which turn any failure into "not a valid key", and so into status 78, after which a service manager gives up. The error for a token's file did not name it.

**Fix.** `SmallFiles.read` reads each before it is parsed, and names the file. The node exits 74.

**Test.** `OperationsEndToEndTest.aFailedReadOfASecretIsADiskErrorThatNamesIt`.
