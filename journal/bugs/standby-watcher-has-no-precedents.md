# standby-watcher-has-no-precedents

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A standby with its own log stopped at a sealed folder whose `sources.csv` had rows on one chip. No release did that.

**Cause.** Layouts were learnt only from new exposures, and a folder's seal never counted for one chip.

**Fix.** They are learnt from every entry that the cluster confirms, and a folder's seal counts for a lone table with a plain name.

**Test.** `WholenessTest.aSealedFolderWithOnePlainTableGoesThroughClouds` and `aSealedFolderWithAsManyRaftsAsAClearOneMayHaveQuietChips`.
