# Healing nodes were not reachable

`healing-nodes-are-not-reachable`. **Found by** [a run on many machines](../two-billion-objects.md). While a dead node's shards were copied, `status` called every living node not `reachable`, for up to 18 s.
`/readyz` goes by the same count, so Kubernetes would have taken every pod out of its service.

**Cause.** `NodeStatuses` counted a shard that a node was still copying as one on which it was behind, and every node gets some of the dead one's.

**Fix.** A move lists its newcomers last. Such a replica no longer counts against its node, as long as most of the shard's earlier replicas are sound. So nothing depends on it, and `reachable` still says that the next node may be stopped or wiped.
We had thought that rolling restarts would need another signal first. They do not: the dead node is not ready, and holds them back by itself. `status` now exits with 3 for a degraded shard, as the runbook says of a move.

**What stays.** A node is still not ready while it copies a shard that has lost most of its replicas, or the further replicas that a raise of `replicas` has put in force. Stopping a node then could cost a shard its majority.

**Test.** `ResizingTest.nodesThatCopyADeadNodesShardsAreStillReachable`, which was an expected failure. `SimulationTest` damages a disk whenever all nodes are `reachable`, also during moves.
