# quiet-chip-in-its-own-folder-gives-no-limits

**Found by** a reading of [the judge of wholeness](../wholeness.md). An `e7/chip3/sources.csv` with no rows gave no upper limits.

**Cause.** Tables with no rows were sought only beside one that has some.

**Fix.** `ChipTables` also finds them by their folders' numbers. A lone table in a folder that is named for its chip gives limits only for that chip.

**Cost.** That changes the content of such exposures. One that is saved, or that the log knows to be lost, is compared and sent as 4.0 read it if the new reading differs.

**Tests.** `WholenessModelTest`, which had asserted the fault, and `WholenessTest.whatRelease4SavedWithNoLimitsOnAQuietChipStaysAsItWas`.
