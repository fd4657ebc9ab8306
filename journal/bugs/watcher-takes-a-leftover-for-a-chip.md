# watcher-takes-a-leftover-for-a-chip

**Found by** an independent reading of the watcher. Where a folder's name is used again and each chip has its own seal, the earlier exposure's table with no rows stood for the new one's chip. So did its `.missing` file and its coverage.

**Cause.** Such a file names no exposure, and its old seal is still sound.

**Fix.** The entry waits while such a file has not changed since that name was last sent, though the tables with rows have. This needs the sent log.

**Test.** `WholenessTest.whatNamesNoExposureDoesNotCountForTheNextOneOfItsFolder`.
