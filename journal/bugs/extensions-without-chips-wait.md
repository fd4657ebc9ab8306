# extensions-without-chips-wait

**Found by** an independent test of the watcher, as a lead. A FITS file whose extensions name their chips only in `EXTNAME` waited under `--chips`.

**Cause.** All its rows are on chip 0.

**Fix.** A file that states no chips is whole if it has just as many tables as there are listed chips. Reading the chip from `EXTNAME` lost: it would change the detections' ids of files that are saved.

**Test.** `FilesTest.aFileWithATableForEachChipIsHeldToTheChips`.
