# skip-leaves-the-watcher-waiting

**Found by** an independent test of senders. After `skip 2`, the watcher still waited at the manifest of exposure 2. `ingest` refused the gap, and gave the skipped id to a table without one.

**Cause.** Only the cluster knew of skips, and a sender learned of one only by sending the exposure after it.

**Fix.** `GET /v1/skips` lists them. The watcher asks while anything waits, and `ingest` when its ids have a gap or are its own to give. The cluster still judges each upload.

**Cost.** One more request in those cases.

**Test.** `WatcherTest.aSkipFreesTheWatcherOfAManifestThatCannotGo` and `plainIngestPassesOverASkippedId`.
