# A late call dropped what a newer chain of matching needed

**Found by** a reading of the code. We showed it by giving one simulated owner the calls in that order, and not on real nodes.

**How it showed.** An owner never answered a `Measure`. By reading, the leader then gives it up and starts again, so it costs time and no wrong decision.

**Cause.** An owner forgets what an exposure adds once its shards have that exposure. Which shards count depends on the call's owners. So a late call of an earlier chain dropped an entry that the newer chain, with a shard that lagged, then waited for.

**Fix.** An owner reads as of the last exposure that any call has dropped, at least. That one is committed, so the lagging shard gets it from the log.
Keeping entries until all of a node's shards have them lost: one shard that is being copied would keep 30 s of them in memory.

**Cost.** That read waits for the shard.

**Test.** It went with the overlay, when [one node came to match a whole batch](../one-matcher-for-a-batch.md).
