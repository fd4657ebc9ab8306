# unlisted-empty-table-stands-for-a-lost-chip

**Found by** an independent test of [the judge of wholeness](../wholeness.md). A folder that was sealed without chip 7 was saved, since it had the empty table of a dead chip that was not listed.

**Cause.** Every table with no rows in the seal counted for a quiet chip.

**Fix.** Tables are not counted where their paths give the chips, or where another exposure had more tables than there are listed chips. Where those with rows are named alike, only such count.

In a first exposure whose names give no chips, `QuietTables` doubts an empty table that states an unlisted chip, that the others' names would count as one (`S14` after `S10` for chip 0), that has no number where they have, or that sorts into a gap of the list.

**Option that lost.** To count no tables before a clear exposure stops a pipeline with a file for each chip at its first quiet one.

**What has no fix.** Where the names have no order, an unlisted chip's empty table is [just that of a quiet listed one](../wholeness.md#what-a-seal-has-to-mean).

**Test.** `WholenessTest.anotherEmptyTableStandsForNoListedChip` and `aFirstExposuresEmptyTableMustFitTheChipThatLacksRows`.
