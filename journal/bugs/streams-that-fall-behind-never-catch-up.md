# streams-that-fall-behind-never-catch-up

**Found by** [a whole night](../whole-night.md#the-first-run-collapsed). After a slow minute, 300 streams got about 5% of their usual rate for the eleven minutes that were left.

**Cause.** Orders were granted fairly by their bytes, so streams that had drifted apart stayed apart. The cache for streams that are behind holds about one exposure, so each had its alerts built for itself alone.

**Fix.** Among streams that have been live, the furthest back gets its sheets and chunks first. It catches up with the next, and they go on together. That was [only part of the cause](whole-night-collapse.md).

**Test.** `ConvoysTest.streamsThatHaveFallenBehindOneByOneGatherAndShareTheirWork`.
