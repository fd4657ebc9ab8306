# One chip's file was saved as a whole exposure

**Found** by an independent test of `ingest`. `ingest e2 --chips 0-199` saved a folder that held only `0.csv`, if that file had a `chip`
column.

**Cause.** The check ran only for an exposure that spans files, or for a file named as a chip that does not state its chip. There were two
judges of whether an exposure is divided by chip, `ChipSets` and `ChipTables`, and only the second, for coverage, looked at what tables
state.

**Fix.** `ChipSets` asks `ChipTables` too, which covers a keyword such as `CCDNUM`, a table for each chip in one file, and a file for each
raft. A lone file also counts if all its rows are on the chip that its name ends with. The watcher runs the first of these checks on files
whose names show no chips.

**What lost.** Holding every table to `--chips` would refuse a whole exposure in which one chip saw nothing. Giving the watcher the whole
check would have stopped a camera that names its exposures `17.csv`.

**Test.** `FilesTest.oneChipsFileIsNoWholeExposure` and `aFileWithATableForEachChipIsHeldToTheChips`;
`WatcherTest.aFileThatSaysThatItIsOneChipWaitsForTheOthers`.
