# units-in-a-remark-passed-over

**Found by** an independent test of [units in comments](units-line-with-mjd-ignored.md). Under `# Flux units: uJy`, `# flux [uJy]` or `# flux in microjansky`, fluxes were saved as nJy.

**Cause.** A remark was refused only in three known forms, since each wider rule had [refused sound tables](units-comment-refuses-sound-tables.md), and nothing that the user could state would then settle it.

**Fix.** `Remarks` [asks only whether there is a doubt](../unclear-input.md), and a declaration ends that. It also reads keywords, FITS and IPAC comments, and remarks below the last row.

**Cost.** `# the sky is in uJy` now refuses a table that has no column `sky` and no unit on its flux.

**Tests.** `UnitLinesTest.aUnitInAnyOtherWordsIsRefusedUntilTheColumnStatesItsOwn`, `aRemarkOnAnAngleIsHeededToo`, and `MeaningTest.aKeywordOrCommentThatGivesTheFluxAnotherUnitIsRefused`.
