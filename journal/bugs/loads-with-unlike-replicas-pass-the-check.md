# Nodes that were loaded with unlike `replicas` can lack a shard between them

**Found by** an independent test of loading.

**How it shows.** Three nodes are loaded one by one, the first with `replicas=2` and the others with 1. Each writes its share of another placement, and one shard of twelve is on none. The check at the first start compares exposures only, and passes. `status` says that no replica answers for that shard, and does not say why.

**What is fixed.** [No loaded shard is deleted](raised-replicas-delete-a-load.md), so if the nodes have every shard between them, the cluster works.

**Options.** A node cannot hold its load's `replicas` against the map's, which may rightly be higher. Logging the founder's placement would allow a refusal, but the odd node may be the founder, and by then it has run and cannot be loaded again. Restoring through a running cluster would end the whole kind, and is a larger change.

**Fix.** A machine that loads apart from the others also writes every Nth shard, by its place among the N nodes with tiles. That depends on neither `replicas` nor `zones`, so every shard is on some node, and the cluster moves it from there or deletes the spare.

**Cost.** With three replicas, up to a third more disk and writing until the first start. There is none with three nodes, or with `--dir`. Machines that disagree on the list of nodes itself [are stopped](loads-with-unlike-node-lists.md).

**Test.** `FolderStatesTest.nodesThatAreLoadedWithUnlikeReplicasHaveEveryShardBetweenThem`.
