# watcher-checks-chips-by-name-only

**Found by** an independent test of the watcher. A folder whose `1.csv` held chip 0, or another exposure, was saved without chip 1.

**Cause.** The watcher counted chip files by name, before reading them, and checked content only where the names showed no chips.

**Fix.** After reading, each new exposure must have each chip by what its tables state. Under `--chips any` there is nothing to hold them to.

**Test.** `WatcherTest.aChipsFileCountsOnlyIfItHoldsThatChipOfThatExposure`.
