# A night's seal refused a whole exposure once an earlier one was deleted

**Found by** an independent test of [the check of seals above](ingest-of-nested-files-ignores-the-seal.md), which caused it. 4.0.0 saves the exposure.

**How it showed.** `n.done` seals `n/out/cat_00004.csv` to `cat_00011.csv`, four to an exposure. The first exposure is sent and deleted. `ingest` then refused the second, since `cat_00004.csv` "is not there". Nothing was lost.

**Cause.** `SealAbove` takes an absent table for a part if its name differs only where the given names do. A serial number for each file makes every file of the night such a table.

**Fix.** Such tables are other exposures' if this one has one table for each of the camera's chips, and they come to a multiple of its tables. The camera is the list's, or that of the last exposures.
The list alone would not do: an absent second piece of a chip, which was refused, would be lost. Nor would tables of several chips: under a list of four rafts, two rafts with chips 0 to 3 would pass for all.

**Cost.** With serial names, the refusal stays if this exposure or a deleted one lacks a chip's table, or if the tables hold several chips or state none. It now says how to go on. [The comparison of builds](seal-above-misses-an-absent-half.md) covers this fix too.

**Tests.** `SealsAboveTest.anotherExposuresSerialNamesNeedNotBeKept` and `aQuietChipsTableCountsAmongThoseOfItsExposure`. The first replaces an expected failure with one absent file, no list and no past, which is just what a half-copied exposure looks like. It now tells the finder's story.
