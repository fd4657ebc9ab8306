# format-1-shard-proved-by-counts

**Open.** **Found by** an independent reading of the storage manual, which stated the limit.

**How it shows.** A node is given the shards of release 1 from another history, without their `lineage` file, and each exposure there has the same id and count as in the log. They are served.

**Cause.** Such a shard records no digest. `RegisterAudit` can hold only its counts against the register, since the register's hash is of a whole exposure in the order of its keys, and a shard holds a part of each by object.

**What was considered, and not built.**

- Building each exposure again from all shards, and hashing it. Each page of exposures reads the whole light curves of its objects, so the work grows with the square of a field's depth, and nothing is served meanwhile.
- Checking only the last exposure. Two histories may differ in one exposure and agree after it.
- Comparing the shard with a proved replica on a peer, by a sum over its light curves. That is sound wherever one exists, and is the next thing to try. It needs a new message.

**Test.** `ShardHistoryTest.anUnstampedShardOfAnotherHistoryWithTheSameCountsIsFoundToo` is expected to fail.
