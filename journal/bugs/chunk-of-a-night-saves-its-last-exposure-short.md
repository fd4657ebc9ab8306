# chunk-of-a-night-saves-its-last-exposure-short

**Found by** an independent test of [the judge of wholeness](../wholeness.md). A night was cut into sealed files by size, and the first file's last exposure was saved with half its chips, under `--chips`.

**Cause.** A table of several exposures counted as whole if their rows together had every chip.

**Fix.** That ground is gone. Sparing all but the last exposure lost, since rows may be in any order.

**Cost.** A whole night's table with a cloudy exposure needs its coverage, or `--chips any`.

**What stays.** A sealed `dia_8_chunk0.csv` passes if `dia_7_chunk0.csv` had the whole camera. A cut by size may even leave rows on every chip, so such a pipeline must seal the exposure's folder.

**Test.** `WholenessTest.aTableOfSeveralExposuresNeedsEachChipInEachOfThem`.
