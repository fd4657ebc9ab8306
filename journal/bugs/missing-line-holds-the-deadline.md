# missing-line-holds-the-deadline

**Found by** an independent test of the deadline. A second watcher had only manifests that said `missing`, and the survey stopped. It came with [the roll call](../roll-call.md), so no release had it.

**Cause.** The watcher took any manifest with the line `chip` for something that it had yet to send, and never answered the roll call.

**Fix.** Manifests that list no table and give up their chips leave nothing to send. The watcher no longer advises a table with no rows for them, which would call a dead chip quiet.

**Cost.** None. As in 5.0.0, such lines reach the cluster only beside a chip of the same watcher, so the exposure waits for its deadline.

**Test.** `ChipManifestsEndToEndTest.aWatcherWhoseChipsAreAllSaidToBeMissingLetsTheDeadlinePass`.
