# On brokers without topic ids, one topic took another's filter

**Found by** an independent test of the clients, before 4.1.0's release, on Kafka 3.9.1 with `inter.broker.protocol.version=2.7`. After a halt, `alerts` got only what another topic's filter selected. It lacked 3,556 alerts, and was called complete.

**Cause.** The nodes kept their copies of the positions by the topic's id, which there is the same for all.

**Fix.** They keep them by name and id, so a position now holds its topic's name.

The id also tells a topic from a deleted one. Without it, a topic that was made anew seemed to have an old end for good, so deleting it ended no halt.
An empty topic with no id is now filled again, since it may only have lost its records. If it would halt instead, it begins afresh. Always beginning afresh lost, since a raised `kafka-from` would hide a loss.

**Cost.** On such brokers a deleted sound topic gets all its alerts again, as under 4.0.0. A cut-off broker that calls every partition of a topic empty for 10 s is believed, which can repeat a batch.

**Test.** `TopicsWithoutIdsTest`.
