# second-coverage-is-not-awaited

**Found by** an independent test of the roll call. Two rafts each sealed a coverage, 2 s apart, and the exposure was saved with the first alone.

**Cause.** Any coverage counted as the whole, both in the watcher and at `/chips/coverage`, since a chip of unknown depth is left out on purpose.

**Fix.** Under `--coverage` and a deadline, the leader waits for a chip that no coverage has named, unless the chip came with a coverage in its own request. The watcher sends such an exposure by chips, so that the leader decides.
Without a deadline, the first coverage at first still completed the exposure. Now one that lacks nothing but outlines gets a deadline of 5 s, with its roll call. Under a deadline it waits too if it has too few chips, but all the others are said to be missing. Waiting for ever would stop each survey that leaves a chip out on purpose, as 5.0.0 allowed.

Those 5 s were a deadline that nobody had declared, and a coverage that came later was lost. So without a deadline they now end the wait only if nothing shows that more is to come:

- A watcher does not answer the roll call while it has fewer manifests of just a coverage than for the exposure before. Late ones count too. With an empty folder it expects one.
- The leader waits for as many coverages over HTTP as the last exposure had, and hands that number on with the watchers.
- A coverage that names a chip of its own request's `missingChips` no longer counts as the whole camera's.

**Still open** for a second coverage that nothing foretells: over HTTP when the last exposure was saved with one, or for the first exposure in a folder that has other manifests of it. It is refused with a 409. Until it comes, the cluster has just what it has when a chip is left out on purpose.

| option | why not |
| --- | --- |
| Wait for every chip, unless `partialCoverage` is given | It stops each survey that leaves out a chip of unknown depth, as the manual tells it to |
| The same past a tenth of the chips | A cloud still stops such a survey, and a raft of 9 chips in 189 is still lost |
| Wait for the chips that the last exposure had outlines for | The first chip that is left out on purpose stops it |

**Cost.** An exposure that comes by chip, and whose coverage leaves one out on purpose, is saved only at its deadline, or 5 s late. A sender that stops giving its coverage holds one such exposure, until it gives one with no rows.

**Test.** `ChipManifestsEndToEndTest.aSecondCoverageIsAwaitedUntilTheDeadline`, and `withoutADeadlineASecondCoverageIsStillAwaitedAndAChipMayStillBeLeftOut`. The two tests after those have the late ones, and `soIsASecondOneOverHttpThatNothingForetold` is expected to fail.
