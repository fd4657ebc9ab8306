# name-words-refused

**Found by** an independent test of files. ATLAS's `duJy` was refused as an unknown unit.

**Cause.** Any word that ended in `jy` was taken whole as the unit.

**Fix.** Known beginnings, such as `d`, `err` and `flux`, are taken off. Others are still refused, since `milli` could be one.

**Test.** `MeaningTest`.
