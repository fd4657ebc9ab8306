# empty-coverage-counts-only-if-last

**Found by** an independent test of the fixes for absent watchers and late coverage. One of two writers sent a coverage with no rows before the other sent its own, and the exposure waited without end. No release had this bug.

**Cause.** Any later coverage replaced an empty one, which then no longer ended the wait.

**Fix.** Only another empty one replaces it. It costs nothing.

**Test.** `ChipManifestsEndToEndTest.aCoverageWithNoRowsEndsTheWaitThoughAnotherComesAfterIt`.
