# remove-node-frees-an-unstarted-loaded-node

**Found by** an independent test of [the move of loaded shards](load-on-a-node-outside-the-map-never-moves.md). Four nodes were loaded with `replicas=1`, and one was made stream-only and never started. `remove-node` said that its data were no longer needed, though it had the only copy of three shards. The next exposure was acknowledged and not published.

**Cause.** A removal looks only at the map. The leader learns of shards outside the map from their node's reports, and this node has sent none.

**Fix.** The leader forgets no member while some shard has no replica that serves. Asking only of a silent node would not do, since a node that runs reports no shard until its load has been checked.

**Cost.** In an outage of a shard, a removal waits at its last step, when the node already has no shard and no vote. Nothing depends on that step.

**Test.** `RestoreEndToEndTest.suchANodeIsNotRemovedBeforeItHasRun`.
