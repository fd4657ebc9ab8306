# units-in-a-remark-passed-over

**Open. Found by** an independent test of [units in comments](units-line-with-mjd-ignored.md). Under `# Flux units: uJy`, `# flux [uJy]` or `# flux in microjansky`, fluxes are saved as nJy, as 3.0.0 did.

**Why it stays.** Each wider rule for comments has [refused sound tables](units-comment-refuses-sound-tables.md). These forms could be added, but we have not tried.

**Test.** `UnitLinesTest.aUnitInAnyOtherWordsIsRefusedToo` is expected to fail.
