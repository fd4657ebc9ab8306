# grown-cluster-without-room-looks-healthy

**Found by** an independent test of [the fix for grown clusters](grown-cluster-keeps-one-replica.md). One new node had little room. No shard gained a copy, even on the roomy one, and `status` called all healthy.

**Cause.** A shard took all its newcomers or none. And it was healthy if all the replicas that it had were serving, however few.

**Fix.** A shard with too few replicas gains each that it can. Until it has as many as the charter says, it is degraded, so `status` exits 3.

**Test.** `ResizingTest.aNewNodeWithoutRoomKeepsNoCopyOffTheOthersAndLeavesTheShardsDegraded`.
