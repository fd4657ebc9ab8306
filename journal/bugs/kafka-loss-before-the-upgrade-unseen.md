# A topic's loss from before the upgrade is not seen

**Still open.**

**Found by** a reading of [the design of the partitions' ends](../kafka-ends.md).

**Cause.** The positions of 3.0.0 and earlier hold no offsets. The first take-over after the upgrade has to take the brokers' ends as they are.

**What was weighed.** Counts prove nothing, since repeats add records and retention removes them. The only evidence is every record of the topic, compared with the survey's alerts. That needs the permission `Read`,
which deployments have not granted, and a replay of the whole survey at the upgrade. Nor could the publisher mend a hole that it found, since later alerts lie behind it. Nothing was built.

**Test.** `TopicWatchTest.aTopicIsFilledAgainIfItLostAlertsUnderAnEarlierRelease` is expected to fail.
