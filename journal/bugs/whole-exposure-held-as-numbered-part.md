# whole-exposure-held-as-numbered-part

**Found by** an independent test of [the fix for numbered parts](numbered-part-passes-chips.md), which caused it. On a cloudy exposure the watcher held its queue at `exp_20270105_0003.csv`, and at `0003.csv` in a watched folder named `run_20270105T1800`. Nothing was lost.

**Cause.** With no ids in the tables, any number after `exp` was taken for the exposure's own, also a date or an MJD. And the watcher stages one entry at a time, so the watched folder always seemed to hold one exposure.

**Fix.** A date or an MJD in that place names a night, and the watched folder is no exposure's own.

**What stays unclear.** Without ids, `exp30_005.csv` may be the fifth exposure of 30 s or the fifth part of exposure 30, so it is still held to the chips.

**Test.** `FilesTest.aNightIsNotTheExposuresOwnNumber` and `WatcherTest.theWatchedFolderIsNoExposuresOwn`.
