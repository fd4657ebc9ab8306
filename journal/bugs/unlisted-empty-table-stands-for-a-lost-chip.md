# unlisted-empty-table-stands-for-a-lost-chip

**Found by** an independent test of [the judge of wholeness](../wholeness.md). A folder that was sealed without chip 7 was saved, since it had the empty table of a dead chip that was not listed.

**Cause.** Every table with no rows in the seal counted for a quiet chip.

**Fix.** Tables are not counted where their paths give the chips, or where another exposure had more tables than there are listed chips. Where those with rows are named alike, only such count.

**What stays.** In a survey's first exposure, with names that give no chips, an unlisted chip's table still counts.

**Test.** `WholenessTest.anotherEmptyTableStandsForNoListedChip`.
