# second-coverage-is-not-awaited

**Found by** an independent test of the roll call. Two rafts each sealed a coverage, 2 s apart, and the exposure was saved with the first alone.

**Cause.** Any coverage counted as the whole, both in the watcher and at `/chips/coverage`, since a chip of unknown depth is left out on purpose.

**Fix.** Under `--coverage` and a deadline, the leader waits for a chip that no coverage has named, unless the chip came with a coverage in its own request. The watcher sends such an exposure by chips, so that the leader decides. Without a deadline nothing could end the wait, so the first coverage still completes the exposure there.

**Cost.** An exposure that comes by chip, and whose coverage leaves one out on purpose, is saved only at its deadline.

**Test.** `ChipManifestsEndToEndTest.aSecondCoverageIsAwaitedUntilTheDeadline`.
