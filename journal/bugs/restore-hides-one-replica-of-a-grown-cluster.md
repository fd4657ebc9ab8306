# restore-hides-one-replica-of-a-grown-cluster

**Found by** an independent test of [the fix for grown clusters](grown-cluster-keeps-one-replica.md). After a restore, a cluster that 3.0.0 had founded with one node kept one copy of each shard, and `status` no longer said so.

**Cause.** A low `replicas` counts as an old default if it equals the number of founders. A restore makes every node a founder.

**Fix.** The new plan drops such a `replicas`, so the restored cluster has the default of three. `replicas-chosen=true` keeps it.

**Test.** `FolderStatesTest.aRestoreDropsTheOneReplicaThatAnEarlierReleaseWroteDownForOneNode`.
