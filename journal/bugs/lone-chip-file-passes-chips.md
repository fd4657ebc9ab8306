# A lone file of some chips passed `--chips`

**Found** by an independent test of `ingest`. Despite `--chips 0-3`, a lone `e2/R0.csv` with chips 0 and 1, `e2/chip3/cat.csv` or
`e2/cat_2.csv` passed as a whole exposure.

**Cause.** A lone file counted as a part only if its own name showed one chip, and not if that number was also its exposure's id.

**Fix.** Under `--chips` it also counts if it is named as a raft, is in a chip's folder, or is numbered within a folder named for its id.

**The rest.** A part whose path showed nothing, such as `e2/north.csv`, still passed. Without `--chips` so did every lone part with several chips,
and the watcher sent a loose `e2-R0.csv`. The rule had asked for evidence of a part, where it should have asked for evidence of the whole.

`e2/north.csv` and a whole `e2/cat.csv` with quiet chips can hold the same bytes, so both are now refused, with what would settle it. `LoneFiles`
takes three things for evidence of the whole: a name that ends in the exposure's id or counter, nine tenths of the chips, and another exposure's
only file that is named alike and has them.

**What lost.** Holding every table to the last exposures' chips would refuse `e2.csv` on each quiet night. A marker is no evidence, since rsync brings it first.

**Cost.** A sparse camera whose whole exposures are named like `e2/cat.csv` or `e2/part-0.csv` needs `--chips any`, and such a file costs a read of the last two
exposures. A loose file such as `e2_north.csv` is still a whole exposure to `ingest` without `--chips`: the manual has always defined it so. The watcher was [mended later](watcher-saves-a-loose-part-short.md).

**Test.** `FilesTest.aLoneFileOfSomeChipsIsHeldToTheChips`, `unaskedALonePartIsHeldToTheChipsOfTheOthers` and `aWholeExposureMayHaveQuietChips`, which had required
that `e2/cat.csv` pass; `WatcherTest.aLooseFileOfOneRaftIsNoExposure`.
