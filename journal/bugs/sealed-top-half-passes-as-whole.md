# sealed-top-half-passes-as-whole

**Found by** a second independent test of [the judge of wholeness](../wholeness.md). A folder that was sealed with only `top.csv` was saved as whole, though the one before also had `bottom.csv`.

**Cause.** `top` is not among the words for parts, and earlier layouts only ever spoke for an exposure.

**Fix.** A lone table waits if an earlier exposure had it beside others. More words would only move the hole. With no such exposure, [the fault stays](part-with-a-plain-name-passes.md).

**Test.** `WholenessTest.aTableThatHadASiblingBeforeIsNoWholeExposure`.
