# precedent-passes-one-unsealed-part

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). `ingest` saved an unsealed `e3/part-0.csv` as the exposure, since `e1/part-0.csv` had held all chips. No release did that.

**Cause.** An earlier exposure outranked every sign of a part.

**Fix.** Unless its folder is sealed, those signs come first.

**Test.** `FilesTest.noEarlierExposureVouchesForAnUnsealedPart`.
