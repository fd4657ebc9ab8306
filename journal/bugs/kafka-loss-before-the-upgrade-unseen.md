# A topic's loss from before the upgrade was not seen

**Found by** a reading of [the design of the partitions' ends](../kafka-ends.md).

**Cause.** The positions of 3.0.0 and earlier hold no offsets, and 3.1 took the brokers' ends as they were. Counts prove nothing, since repeats add records and retention removes them.

**Fix.** A topic with such a position is [compared from its oldest record](../kafka-one-writer.md). What is missing at the end is sent, and a hole halts.

**The limits.** Expired records are no evidence. A hole in a filtered topic cannot be told from a change of filter, which those releases did not store. And a position of 3.1 does not say whether an earlier release came before it.
Comparing every topic of 3.1 would hold up new alerts for as long as it takes to read a week of old ones, in an upgrade under load. So the operator asks for that, with a tombstone. Release 4.1 [checks it in the background](kafka-old-loss-unseen.md).

**Tests.** In `TopicWatchTest`, `aTopicIsFilledAgainIfItLostAlertsUnderAnEarlierRelease` and `aTombstoneHasTheWholeTopicComparedWhichFindsAnOldHole`.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
