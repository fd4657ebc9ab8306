# one-wrong-folder-of-release-1-stops-five-nodes

**Found by** an independent test, with five nodes of release 1, of which one had the shards of a trial with another radius. No node stopped, and all five answered 503 for as long as we watched.

**Cause.** With more nodes than replicas, each node's migration reads some shards from its peers, and always from the same ones. So every sound node read a wrong shard, and the wrong node could not tell that the fault was its own.

**Fix.** After a mismatch the next migration asks one of the suspects last, each in turn. The sound nodes then pass, and the wrong one, whose peers are now proved, stops and says why. [Two wrong folders](two-wrong-release-1-folders.md) took a further fix.

**Test.** `Release1ShardsTest.oneNodeWithAnotherHistoryStopsAndTheOthersServe`, with five nodes.
