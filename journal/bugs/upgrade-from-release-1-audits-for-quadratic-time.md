# upgrade-from-release-1-audits-for-quadratic-time

**Found by** an independent test of [the check by hashes](format-1-shard-proved-by-counts.md), which caused it. A sound node of release 1 served nothing after its upgrade for 28 s with 8 million detections, and for 177 s with 32 million. 3.0.0 took 10 s.

**Cause.** The check read all shards for every two million detections. We had believed that only a cluster which had lost its `lineage` files would pay that. But release 1 writes that file at its first flush, so a load or restore that has hardly run has none.

**Fix.** Only the survey's first and last pages are put together again, so the shards are read twice at most. Counts, and the comparison with other replicas, still cover all of it.

**Cost.** With 32 million detections the wait is now 51 s, on four busy cores. Shards that differ only in a long survey's middle, with the same counts and on every replica, are served again. That takes a wrongly copied folder, and the wait took only plain use.

**Later,** [a migration](../release-1-migration.md) replaced that check, and covers the middle too.

**Test.** `MigrationTest.theShardsAreReadOnceUnlessTheDiskIsShort`.
