# Healing nodes are not reachable

`healing-nodes-are-not-reachable`. **Found by** [a run on many machines](../two-billion-objects.md). While a dead node's shards were copied, `status` called every living node not `reachable`, for up to 18 s. **It is not fixed.**

**Cause.** `NodeStatuses` counts a shard that a node is still copying as one on which it is behind, and every node gets some of the dead one's.

By the code, `/readyz` goes by the same count, and so refuses meanwhile too.

**Why it is open.** Rolling restarts wait for `reachable` before they stop the next node. To leave new copies out of it would let them stop a node while shards are short of replicas, so they need another signal first.

**Test**, expected to fail: `ResizingTest.nodesThatCopyADeadNodesShardsAreStillReachable`.
