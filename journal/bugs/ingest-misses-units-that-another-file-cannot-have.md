# ingest-misses-units-that-another-file-cannot-have

**Found by** an independent test of [resends](../resend-by-receipt.md). A folder with files in degrees and in radians could be neither repeated nor resent.

**Cause.** A statement of units was dropped if any file could not be read under it.

**Fix.** It is then used for those exposures that can be.

**Cost.** Two more readings of such a folder.

**Test.** `ResendingTest.aFolderComesBackThoughOneFileCannotBeReadUnderAnothersUnits`.
