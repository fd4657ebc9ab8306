# waiting-decision-blocks-uploads

**Found by** an independent test of faults under load. While all replicas of a tile were away, uploads to the leader got 503, though the promises say that ingest goes on.

**Cause.** A large decision takes its turn in the memory for bulk work before it asks the tiles, and keeps it for the 30 s of that call. It was then tried again at once. An upload waits 20 s for its turn to parse.

**Fix.** After such a failure the resolver asks the same shards for no objects, without a turn, and decides again only once they answer.

**Rejected.** Giving the turn back during the call would let the answer arrive with no memory set aside for it. Probing before every decision would add a round trip to each exposure.

**What it leaves.** The first attempt still holds its turn for 30 s, so an upload in its first 10 s gets one 503, which `ingest` retries.

**Test.** `DeadShardTest.aDecisionIsNotTriedAgainUntilTheyAnswer`. Its first version showed nothing, since the dead were replaced after 6 s, and the new replicas built the shard from the log.
