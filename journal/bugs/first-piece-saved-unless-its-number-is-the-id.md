# A first piece was saved unless its number was the id

**Found by** an independent test of the clients. The watcher saved half an exposure from `e7_a.csv` without ids, `dia_7_r.000.csv`, `dia_20270105_7_a.csv`, and `dia_7.000.csv` of a camera with one chip.
So did `ingest e2/chunk0/*.csv`, though `ingest e2` refused.

**Cause.** One rule served all endings. `_01` may be a frame, a chip or a version, so it counts only straight after the id, and `_a` and `.000` shared its excuses. `ingest` read no folder's name above the files that it was given.

**Fix.** `_a`, `_aa` and `.00` with any more zeros count after a name's only counter, whatever the id, the chips and the band. `Counters` says which numbers are dates and times. All folders below one that is named as an exposure are the writer's.
Dropping the id for every ending lost: `obs5_0000.csv` is a night's first frame, and `_v2.0` a version. Five digits before `.000` are left to the old rule, since `61409.000` and `031507.000` are times.

**Cost.** Whole exposures with such names, as dithers `obj12_a.csv` and `obj12_b.csv`, need `--chips any`. A piece with one of the other endings is still saved if its number is not its id, as in 4.0.0.

**Tests.** `CutFilesTest.aFirstPieceWaitsWhateverItsIdAndChips` and `ingestReadsAPiecesFolderAboveTheFilesThatItIsGiven`. `aTimeAVersionOrAFirstFrameIsNoPiece` guards the other side.

## The fix took whole exposures for pieces

**Found by** an independent test of the fix (`whole-exposure-taken-for-a-piece`). The watcher held `dia_2027010500001_v1.00.csv` and `dia_20270105T031501_r_30.00.csv`, and `ingest` refused `20270105_221500/part1/dia_1.csv`.

**Cause.** After a time or a long number, a version or the seconds exposed were the name's only counter. And a date with a time looks like a date with a counter.

**Fix.** The new rule leaves out a version after another number, and an unpadded number with `.00` after a time. A folder whose six last digits are a time from 01:00 on is no exposure's.
Excusing every `v` lost, since `v7.000` may be a visit's first piece.

**Cost.** Real pieces with those very names are saved, as in 4.0.0. Seconds with three decimals, and a `part1` in the folder of a run that began in the hour after midnight, still need `--chips any`.

**Tests.** `CutFilesTest.aTimeAVersionOrAFirstFrameIsNoPiece` and `aRunsFolderThatIsNamedByItsStartIsNoExposures`.
