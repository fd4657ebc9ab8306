# format-1-shard-proved-by-counts

**Fixed where any other replica is right; open where none is.** **Found by** an independent reading of the storage manual, which stated the limit.

**How it showed.** A node is given the shards of release 1 from another history, without their `lineage` file, and each exposure there has the same id and count as in the log. They were served.

**Cause.** Such a shard records no digest. `RegisterAudit` can hold only its counts against the register, since the register's hash is of a whole exposure in the order of its keys, and a shard holds a part of each by object.

**Fix.** After the counts, `ReplicaComparison` holds a sum over the shard's light curves against that of its other replicas. A proved one settles it. Without one, a majority must answer and all must agree. A majority that agrees does not outvote the third, since two copies of a wrong folder are as easily made as one.

An independent reading found that our first version could wait for ever: the last replica waited for its emptied peers' sums, and they for a copy of it. A replica that awaits a copy now answers that it has nothing to compare. `ShardHistoryTest.theLastReplicaOfAnUnstampedShardIsProvedAndCopied` shows it.

**Cost.** Once, and only for shards with neither stamp nor `lineage` file: each replica reads the shard once for every replica, and a majority of them must be there. Nodes of 3.0.0 cannot answer, but they have stamped their shards by then.

**What stays open.** Every replica holds the same wrong shards, as on a single node. Only the register's hashes could tell. We considered these, and built none:

- Building each exposure again from all shards, and hashing it. Each page of exposures reads the whole light curves of its objects, so it costs as much as a replay of every alert, and nothing is served meanwhile. Every sound cluster in this state would pay that.
- Sorting the survey into exposure order on disk. That is linear, but needs room for a second copy, which the manual does not ask for.
- Checking only the last exposure. Two histories may differ in one exposure and agree after it.

**Tests.** `ShardHistoryTest.anUnstampedShardOfAnotherHistoryWithTheSameCountsIsFoundToo` failed before. `unstampedReplicasThatDisagreeServeNothingUntilOneIsTakenAway` has no proved replica. `unstampedShardsOfAnotherHistoryOnEveryNodeAreFound` is expected to fail.
