# The first process deleted the build's copy of Snappy's library

**Found by** an independent test of [unpacking at the build](snappy-files-left.md), which had caused it. No release had it. After one start the library was gone from `native/`, so later processes unpacked it into the temporary folder again.

**Cause.** We load Snappy through `Snappy.cleanUp`, which deletes the file that it loaded, whoever put it there. The fix's test started only one process, and did not look at the build afterwards.

**Fix.** The clean-up runs only if Snappy was given no file.

**Test.** `NativeLibrariesEndToEndTest` also requires that a start leaves every unpacked file in place.
