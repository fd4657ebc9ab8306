# second-coverage-is-not-awaited

**Found by** an independent test of the roll call. Two rafts each sealed a coverage, 2 s apart, and the exposure was saved with the first alone.

**Cause.** Any coverage counted as the whole, both in the watcher and at `/chips/coverage`, since a chip of unknown depth is left out on purpose.

**Fix.** Under `--coverage` and a deadline, the leader waits for a chip that no coverage has named, unless the chip came with a coverage in its own request. The watcher sends such an exposure by chips, so that the leader decides.
Without a deadline, the first coverage at first still completed the exposure. Now one that lacks nothing but outlines gets a deadline of 5 s, with its roll call. Under a deadline it waits too if it has too few chips, but all the others are said to be missing. Waiting for ever would stop each survey that leaves a chip out on purpose, as 5.0.0 allowed.

**Cost.** An exposure that comes by chip, and whose coverage leaves one out on purpose, is saved only at its deadline, or 5 s late. A coverage that is sealed later than that still finds the exposure saved, and its chips give no limits.

**Test.** `ChipManifestsEndToEndTest.aSecondCoverageIsAwaitedUntilTheDeadline`, and `withoutADeadlineASecondCoverageIsStillAwaitedAndAChipMayStillBeLeftOut`.
