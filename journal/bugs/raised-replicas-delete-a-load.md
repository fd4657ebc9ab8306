# A load was deleted if `replicas` was raised before the first start

**Found by** an independent test of loading.

**How it showed.** Five nodes were loaded with `replicas=1` and started with `replicas=2`. Six of twelve shards were deleted within seconds, and no replica answered for them. No wrong alert was served: an empty replica waits for a copy.

**Cause.** The load and the first leader each work out the first map from the settings, and nothing held the two together. A node deleted any shard that a fresh map did not give it. That is safe after a move, which has filled the new replicas, but not of a map that no move led to.

**Fix,** in both places.

- `Assignments` deletes a shard only once most of its replicas have given a page as of its last exposure.
- If no replica serves a shard, and a member outside the map reports more of it, `Rebalancer` adds that member to its replicas. From there it is an ordinary move.

Founding with the load's `replicas` was the first plan. It would not have covered [a load by a release whose placement differs](upgrade-deletes-a-load-of-3-0-0.md). Refusing to start would have refused what a release stored.

**Cost.** One empty request to each replica before a deletion. A shard that has moved away stays on its old disk while most of its new replicas are down.

**Tests.** `MisplacedShardsTest`, which failed for each seed before, and `ArchiveEndToEndTest.aLoadOutlivesARaiseOfTheReplicasBeforeItsFirstStart`.
