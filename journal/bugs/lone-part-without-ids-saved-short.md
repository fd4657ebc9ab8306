# lone-part-without-ids-saved-short

**Found by** an independent test of [the fix for numbered parts](numbered-part-passes-chips.md). Under `--chips 0-3`, a lone `e5_01_r.csv`, `e5_r_01.csv` or `e5_1of2.csv` with two chips and no ids was saved as the whole exposure.

**Cause.** The rule for a number after the exposure's was put to the name with its band still in it, and wanted the name to end with that number.

**Fix.** The band is taken out first, and `1of2` is a part's number.

**What remains.** Without ids, `img0005_01.csv` and `20270105_0005_01.csv` have the form of whole exposures that are counted within a night or a field. Holding those [stopped sound pipelines](whole-exposure-held-as-numbered-part.md), so they stay part of [an open bug](first-exposure-lacks-chips-unseen.md).

**Test.** `FilesTest.aNumberedPartThatComesAloneIsHeldToTheChips`.
