# Compaction forgets upgraded mirrors alerts

**Open.** No fix has been tried, and there is no test.

**Found by** an independent test of Kafka: if an upgraded mirror published for a 4.0.0 node, and `skytile-positions` was then compacted, a refill after the brokers' loss can lack alerts that only today's reading selects. Let the mirror retake the topics before you upgrade the node.

**Cause, and what to try.** `TopicPast.inherited` finds no position of 4.1, and sets `inheritedThrough` too high. Try publishing by the earlier reading until the level rises.
