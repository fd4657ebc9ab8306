# A cluster of two could not replace a machine

**Found by** a reading of [the fix for grown clusters](grown-cluster-keeps-one-replica.md), and by an independent test of the runbook. The runbook says to add the new node and then remove the old. The removal was refused.

**Cause.** The third node raises `replicas` to three, which is never lowered, and three replicas need three nodes. Release 3.0.0 allowed the removal.

**Fix.** A cluster that reached its count of replicas by growing may give one node back, but never returns to one copy. One that was founded with three still keeps three.

**What lost.** Allowing it only where two nodes founded the cluster would still trap one that grew from one to two. Nothing tells a replacement from growth when the node is added.

**Cost.** An operator may shrink a grown cluster from three nodes to two. `aClusterThatGrowsFromOneNodeGetsThreeReplicas` demanded that refusal, and now demands the next.

**Tests.** `ResizingTest.oneOfTwoNodesMayBeReplaced` and `aClusterThatWasFoundedWithThreeNodesKeepsThree`.
