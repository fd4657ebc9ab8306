# Nodes that were loaded with unlike `replicas` can lack a shard between them

**Open. Found by** an independent test of loading.

**How it shows.** Three nodes are loaded one by one, the first with `replicas=2` and the others with 1. Each writes its share of another placement, and one shard of twelve is on none. The check at the first start compares exposures only, and passes. `status` says that no replica answers for that shard, and does not say why.

**What is fixed.** [No loaded shard is deleted](raised-replicas-delete-a-load.md), so if the nodes have every shard between them, the cluster works.

**Why it stays.** A node cannot hold its load's `replicas` against the map's, which may rightly be higher. The log does not keep the founder's, and each node drops its own once it has passed. Writing a further copy of each shard, by a placement that ignores `replicas`, would close the gap, but take a third more disk in every restore. The archive itself is not lost, and `cluster plan` writes the same value for all nodes.

**Test.** `FolderStatesTest.nodesThatAreLoadedWithUnlikeReplicasHaveEveryShardBetweenThem` is expected to fail.
