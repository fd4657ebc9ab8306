# The first start deleted shards that 3.0.0 had loaded

**Found by** an independent test of upgrades. 3.0.0 loaded five nodes, with eight shards and two replicas. Under this release two shards ended on no disk.

**Cause.** The fixes for zones and voters changed the first placement. The changelog asked for one start under 3.0.0, and the price of missing that line was the data.

The fix and the tests are those of [`raised-replicas-delete-a-load`](raised-replicas-delete-a-load.md). That step of the changelog is no longer needed.
