# part-with-a-plain-name-passes

**Open. Found by** a reading of [the judge of wholeness](../wholeness.md). Under `--chips`, a sealed `alpha_7.csv` with some of the chips is saved as the exposure if `beta_7.csv` is not yet the next entry.
So is a folder that is sealed with only `alpha.csv`, after every other writer has crashed.

**Cause.** Such a file has the name, the seal and the rows of a whole cloudy `dia_7.csv` or `e7/sources.csv`.

**Tried.** Holding all of these until a clear exposure has shown the layout ends the fault. It also [stopped sound pipelines](upgraded-watcher-stops-under-clouds.md) that give `--chips`, as the guide of 4.0 told them to.
The fix is to hold them again, in a release that has such pipelines give `--chips any`.

**Test.** `WholenessTest.aSealedHalfThatIsNamedLikeAWholeExposureWaits`, an expected failure.

**A second reader** proposed a fix without a list of words. Under `--chips LIST`, take no name as evidence, but only a precedent, the coverage or a `.missing` file. To spare upgrades and standbys, search back through the saved entries for a clear one of that layout. A survey with none would wait. It is not built.
