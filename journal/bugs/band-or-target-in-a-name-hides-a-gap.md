# A change of band or target hid a gap in the counter

**Found by** an independent test of [the fix for fields' numbers](next-field-taken-for-the-counter.md).

**How it showed.** In files with no `exposureId`, `20270105_r_0009` overtook the late `20270105_g_0008`, which could then only be given up. So did `COSMOS_0009` after `M31_0007`.

**Cause.** Numbers were compared by their place from the start, and only between names of one form. Any other name began a new series.

**Fix.** Between names of different forms, the last padded number is compared, if it has kept its width and its past fits a counter.

**Cost.** A series with a counter of its own that begins above the last one's waits for a `.skip`, or needs `--gaps`.

**Tests.** `CountersTest.theFourthWaitsUntilTheThirdIsGivenUp`, and the seeded `whateverTheTargetAndTheBandAGapInTheCounterShows`.
