# units-line-with-mjd-ignored

**Found by** an independent test of [the fix for lines of units](line-of-units-ignored.md). Under `ra dec flux fluxErr mjd`, the line `deg deg uJy uJy MJD` was passed over, and fluxes were saved a thousand times too faint.
So they were with `[1e-6 Jy]`, with a short `Units:` line above the header, with `flux=uJy`, and with a numbered list that ends each description with a unit.

**Cause.** The guard for ATLAS's header took any cell that repeats its column's name for a sign of a header, and `MJD` is both a name and a unit. Spaces split a bracket. The other forms were taken for remarks.

**Fix.** `MJD` is no sign of a header, and a bracket is one cell. The other three refuse the file if their unit differs. A clause counts only if it is whole, and only for a flux, since `ra in arcsec` is usually of an offset.

**What remains.** A unit in a sentence, such as `the fluxes below are microjanskys`, is a remark.

**Cost.** A file in nJy with a stale `# flux in uJy` is refused until the comment goes.

**Test.** `UnitLinesTest.aTimeInMjdAndAFactorInBracketsAreUnitsToo` and `aCommentThatStatesAnotherUnitIsRefusedAboveAndBelowTheHeader`.
