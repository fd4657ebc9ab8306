# remove-node-frees-an-unstarted-loaded-node

**Open. Found by** an independent test of [the move of loaded shards](load-on-a-node-outside-the-map-never-moves.md). Four nodes were loaded with `replicas=1`, and one was made stream-only and never started. `remove-node` said that its data were no longer needed, though it had the only copy of three shards. The next exposure was acknowledged and not published.

**Cause.** A removal looks only at the map. The leader learns of shards outside the map from their node's reports, and this node has sent none.

**Why it stays.** A fix would refuse to remove a silent node while any shard has no replica that answers. That would also refuse sound removals during an outage, and we have not tried it. The archive that was loaded still has the shards.

**Test.** `RestoreEndToEndTest.suchANodeIsNotRemovedBeforeItHasRun` is expected to fail.
