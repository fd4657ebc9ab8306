# Removing a dead node waited for another

**Found by** an independent test of leaders.

**How it showed.** With two of five nodes dead, `remove-node` of one made no progress, and would have taken the 30 minutes of `dead-after-seconds`.

**Cause.** The plan still counted on the other dead node, and a move ends only when all replicas that stay have synced.

**Fix.** While a node is being emptied, one that has been away for 30 s is planned without, if enough are left. Dropping the old replica on a majority of the new ones would have been less work for the cluster, but leaves a shard with two live copies on the operator's word that all is done.

**Cost.** A long reboot during a removal moves that node's shards away, and later back.

**Test.** `ResizingTest.aDeadNodeIsRemovedThoughAnotherIsDeadToo`.
