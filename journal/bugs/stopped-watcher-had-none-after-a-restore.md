# stopped-watcher-had-none-after-a-restore

**Found by** an independent test of the fixes for absent watchers and late coverage. A watcher ran through a restore and was then stopped, and the next exposure was saved without its chips. No release had this bug.

**Cause.** The leader learns a watcher's chips from its offers, and took "none seen" for "it had none".

**Fix.** A watcher's last word says whether it has made an offer, or found chips in its newest exposure when it started. If so, and the leader knows none of them, it counts as killed.

**Cost.** Such a watcher is given up only by an exposure that lacks no chip, or by `skip --watcher`.

**Test.** `ChipManifestsEndToEndTest.aStoppedWatcherWhoseChipsTheClusterNeverSawHoldsTheDeadline`.
