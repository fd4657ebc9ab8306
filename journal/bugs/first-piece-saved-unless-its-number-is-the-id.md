# A first piece was saved unless its number was the id

**Found by** an independent test of the clients. The watcher saved half an exposure from `e7_a.csv` without ids, `dia_7_r.000.csv`, `dia_20270105_7_a.csv`, and `dia_7.000.csv` of a camera with one chip.
So did `ingest e2/chunk0/*.csv`, though `ingest e2` refused.

**Cause.** One rule served all endings. `_01` may be a frame, a chip or a version, so it counts only straight after the id, and `_a` and `.000` shared its excuses. `ingest` read no folder's name above the files that it was given.

**Fix.** `_a`, `_aa` and `.00` with any more zeros count after a name's only counter, whatever the id, the chips and the band. `Counters` says which numbers are dates and times. All folders below one that is named as an exposure are the writer's.
Dropping the id for every ending lost: `obs5_0000.csv` is a night's first frame, and `_v2.0` a version. Five digits before `.000` are left to the old rule, since `61409.000` and `031507.000` are times.

**Cost.** Whole exposures with such names, as dithers `obj12_a.csv` and `obj12_b.csv`, need `--chips any`. A piece with one of the other endings is still saved if its number is not its id, as in 4.0.0.

**Tests.** `CutFilesTest.aFirstPieceWaitsWhateverItsIdAndChips` and `ingestReadsAPiecesFolderAboveTheFilesThatItIsGiven`. `aTimeAVersionOrAFirstFrameIsNoPiece` guards the other side.
