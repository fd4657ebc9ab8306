# load-on-a-node-outside-the-map-never-moves

**Found by** an independent test of [the move of loaded shards](raised-replicas-delete-a-load.md). A loaded node was made stream-only before the first start. Its shards, the only copies, never moved, and new exposures were acknowledged and not published.

**Cause.** A shard is proved only once the node's register is, and a node with no vote and no shard in the map left its register alone. So the leader never heard that the node held anything.

**Fix.** A node keeps its register while it holds any shard, whatever the map says.

**Cost.** A node that is being emptied follows the register until its last shard is deleted.

**Test.** `RestoreEndToEndTest.aLoadMovesFromANodeThatHasNoShardAndNoVoteInTheFirstMap`.
