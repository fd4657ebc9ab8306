# format-1-shard-proved-by-counts

**Found by** an independent reading of the storage manual, which stated the limit.

**How it showed.** A node is given the shards of release 1 from another history, without their `lineage` file, and each exposure there has the same id and count as in the log. They were served.

**Cause.** Such a shard records no digest. `RegisterAudit` can hold only its counts against the register, since the register's hash is of a whole exposure in the order of its keys, and a shard holds a part of each by object.

**First fix.** After the counts, `ReplicaComparison` holds a sum over the shard's light curves against that of its other replicas. A proved one settles it. Without one, a majority must answer and all must agree. A majority that agrees does not outvote the third, since two copies of a wrong folder are as easily made as one.

An independent reading found that our first version could wait for ever: the last replica waited for its emptied peers' sums, and they for a copy of it. A replica that awaits a copy now answers that it has nothing to compare. `ShardHistoryTest.theLastReplicaOfAnUnstampedShardIsProvedAndCopied` shows it.

**Cost.** Once, and only for shards with neither stamp nor `lineage` file: each replica reads the shard once for every replica, and a majority of them must be there. Nodes of 3.0.0 cannot answer, but they have stamped their shards by then.

**Where no replica is proved,** all may hold the same wrong shards, as on a single node. That stayed open at first, for its cost. Now `RegisterAudit` goes on to build each exposure again from all shards, two million detections at a time, and holds it against the register's hash. Exposures with coverage are left out, since format 1 had none. The hash is of the detections, so it does not show which objects they went to; those follow from the exposures and the settings.

**It stayed open** for a long survey's middle, since [only the first and last pages are now taken](upgrade-from-release-1-audits-for-quadratic-time.md), and for [shards of other settings](unstamped-shards-of-another-radius-are-served.md).

Each page of exposures may read every shard whole, and the shards serve nothing meanwhile. A cluster of release 1 without `lineage` files pays that once. On three nodes that shared four busy cores, 1.1 million detections took under 4 s. Two other ways lost:

- Sorting the survey into exposure order on disk. That is linear, but needs room for a second copy, which the manual does not ask for.
- Checking only the last exposure. Two histories may differ in one exposure and agree after it.

**Fix.** [One migration](../release-1-migration.md) replaced all of these checks. It sorts on disk after all.

**Tests.** `MigrationTest.oneOtherFluxIsFoundWhereverItIs`, and `Release1ShardsTest`.
