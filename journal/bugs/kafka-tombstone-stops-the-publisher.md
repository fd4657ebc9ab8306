# A tombstone among the positions stopped every topic

**Found by** a reading of Kafka's documents on compaction.

**Cause.** Every record was taken to have a value.

**Fix.** A tombstone, or a value that is no position, removes the topic's position. The topic is then [compared from its oldest record](../kafka-one-writer.md), and goes on.

**Test.** `TopicWatchTest.aSoundTopicGoesOnWithoutItsPosition`.
