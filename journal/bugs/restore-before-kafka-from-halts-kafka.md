# A restore halted Kafka if `kafka-from` still lay ahead

**Found by** an independent test of restores.

**How it showed.** An empty topic was refused as another cluster's.

**Cause.** A position has no digest until the survey reaches the topic's start, and a restored cluster has a new id.

**Fix.** A topic that has never had a record holds no history, so any cluster may take it.

**Test.** `TakeOverTest.aRestoredClusterTakesATopicThatHadNotBegun`.
