# A piece was saved if a folder counted it, or its counter followed the chip

**Found by** an independent test of the watcher. `e7/chunk0/3.csv`, `e7/chip3.000.csv` and `e7/chip3_a.csv` were saved with half the exposure's rows, and `ingest` took the sealed folder `e7_part1`.

**Cause.** Only a file's own name was read, and of a chip's file only a counter with a word. `ingest` did not read a sealed folder's name.

**Fix.** An exposure waits if all its files lie in folders with the same counter that no seal reaches beyond, or if each is named as its chip's first. `ingest` reads a sealed folder's name.
Holding every counted folder lost: `shard0` and `shard1` may be workers with whole chips, and `archive_part1` may hold whole exposures. `chip3_01.csv` still goes, as a version.

**Cost.** A sound pipeline with such names must seal the exposure's folder.

**Tests.** `CutFilesTest.aCounterInAFolderOrAfterTheChipWaitsToo` and `ingestRefusesAPiecesFolderAndTakesAPartOfAnArchive`.
