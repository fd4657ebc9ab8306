# rsync-same-second-keeps-a-stale-chip

**Found by** an independent test. A FITS table was copied at its full size with fluxes of 0, and filled in within the same second. Three whole runs of `rsync -a` later, it was saved with the zeros.

**Cause.** The watcher assumed that a run which passes a subfolder has brought it up to date. rsync skips a file with the same size and second.

**Fix.** No run of rsync vouches for anything. A [seal](../seals.md) has the file's hash.

**Test.** `RsyncTest.withSealsNoRunsOfRsyncGetAnExposureSavedShortOrWrong`, whose pipeline writes each table in that way.
