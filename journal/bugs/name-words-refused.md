# name-words-refused

**Found by** an independent test of files. ATLAS's `duJy` was refused as an unknown unit. After a first fix, which took off six known beginnings, a later reading found that `peakmJy` and `forceduJy` still were.

**Cause.** Any other word that ended in `jy` was taken whole as the unit.

**Fix.** Each prefix is tried, and the name is read if just one unit fits. `u` and a prefix that is spelt out fit after any word, but for `fnuJy`. `n`, `m` and none need a digit or a word of photometry before them.
Taking the letter before `Jy` for its prefix lost: `gaussianJy` and `beamJy` would be wrong by orders of magnitude. Those are still refused, and `--unit` settles them.

**Test.** `MeaningTest.aUnitIsFoundHoweverItIsJoinedToAName`.
