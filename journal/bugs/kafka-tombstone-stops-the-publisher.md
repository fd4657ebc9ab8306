# A tombstone among the positions stopped every topic

**Found by** a reading of Kafka's documents on compaction.

**Cause.** Every record was taken to have a value.

**Fix.** A tombstone, or a value that is no position, removes the topic's position. The topic is then [compared from its oldest record](../kafka-one-writer.md), and goes on.

**Two faults of that fix.** A partition that retention had emptied was sent its expired alerts again, and a topic whose filter had been widened halted for a false gap.
The tombstone had thrown away the only evidence. But the position still lies before it, until compaction comes to the tombstone's segment, and a running publisher reads it within seconds.
If it has this topic's id and this survey's digest, the comparison now keeps its filter's first exposure, and how far each emptied partition had come. Both go into the new position, so a crash does not lose them.
A comparison after a loss on the brokers treats emptied partitions in the same way.

**The limit.** With no trace of a position, not even [a node's copy](kafka-lost-position-repeats.md), only the partitions and today's settings are left, and each of these pairs leaves the same ones.

| what is left | one past | the other | so the publisher |
| --- | --- | --- | --- |
| alerts 1 and 3, and a filter that chooses 1, 2 and 3 | a narrower filter left out 2 | the brokers lost 2 | halts, or it would call a topic with a gap complete |
| an empty partition that begins at offset 2, and is owed alerts 1 and 3 | it had both | it had 1 twice, and a crash came before 3 | sends 3, since consumers drop a repeat and cannot mend a loss |

Positions before 4.0.0 name no filter, so the first pair also holds for a filter that was widened then. A header on each record could name its filter. It would tell nothing of the records that exist,
and costs every alert some bytes for the day on which the positions are deleted.

**Tests.** `TopicWatchTest.aSoundTopicGoesOnWithoutItsPosition`, and `ResumptionTest`, whose `withNoTraceOfAPosition` cases keep the safe behaviour.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
