# missing-chip-with-a-header-gives-limits

**Found by** an independent test of [the judge of wholeness](../wholeness.md). A chip whose writer died after the header gave upper limits, though it was marked as `chip3/cat.csv.missing` or `chip3.missing`. The first form came with [the limits of quiet chips' folders](quiet-chip-in-its-own-folder-gives-no-limits.md).

**Cause.** Marks were matched to chips in two places, and the one for limits knew only marks that are named like the first table.

**Fix.** No chip that `ChipCensus` finds marked gives limits. What 4.0 saved is still compared and sent again as it was.

**Test.** `WholenessTest.aMarkedChipGivesNoLimitsWhateverItsWriterLeft`.
