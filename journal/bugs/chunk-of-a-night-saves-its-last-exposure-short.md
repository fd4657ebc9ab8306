# chunk-of-a-night-saves-its-last-exposure-short

**Found by** an independent test of [the judge of wholeness](../wholeness.md). A night was cut into sealed files by size, and the first file's last exposure was saved with half its chips, under `--chips`.
So was `dia_8_chunk0.csv`, once `dia_7_chunk0.csv` had held the whole camera. A second reader found that a first piece with rows on every chip went even with the second lying beside it.

**Cause.** The judge asked only which chips have rows. A table of several exposures passed if together they had every chip, and the next entry counted only if it had none of the same chips.

**Fix.** Each exposure of a table needs its own chips. `CutFiles` holds a file or entry whose name counts pieces, whatever chips it has.
`OtherParts` holds an entry if the next one begins with other rows of its exposure, under any name, or if one with the same numbers in its name has some. It need not be sealed or finished.

**Options that lost.** Sparing all but a table's last exposure: rows may be in any order. Waiting for the next exposure to begin: that costs 30 s of every alert's minute, and strands the last of a night.
Reading the next entry in full: that doubles the reading of a backlog, so only its first row is read unless that is of the same exposure.

**Cost.** Whole exposures that are named like pieces need `--chips any`, as does a whole night's table with a cloudy exposure and no coverage. Two takes of an exposure that lie side by side now hold the first too.
The finder's script names its files `part-0.csv`, so its control now waits as well.

**What has no fix.** A first piece with a plain name, alone in the folder, is [just what a pipeline of whole files writes](../wholeness.md#what-a-seal-has-to-mean).

**Tests.** `WholenessTest.aTableOfSeveralExposuresNeedsEachChipInEachOfThem` and `aFirstChunkWaitsThoughAnEarlierExposureFittedIntoOne`. In `CutFilesTest`, `whatIsNamedAsAPieceWaitsThoughItHasEveryChip` and the seeded `nothingIsSavedShortOnceTheFolderShowsASecondPiece`;
`otherNumbersInANameHoldNothing` guards the other side.
