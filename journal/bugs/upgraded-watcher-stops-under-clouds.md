# upgraded-watcher-stops-under-clouds

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). After an upgrade under `--chips 0-199`, the first cloudy `dia_18.csv` stopped the survey. No release did that.

**Cause.** Only an earlier clear exposure vouched for such a name, and a log of 4.0 records none.

**Fix.** A sealed name of plain words and the exposure's number now counts, [at a price](part-with-a-plain-name-passes.md). A watcher whose log has no layouts learns from the last saved entry.

**Test.** `WholenessTest.wholeFilesGoUnattendedThroughClouds` and `aSealedFolderWithAsManyRaftsAsAClearOneMayHaveQuietChips`.
