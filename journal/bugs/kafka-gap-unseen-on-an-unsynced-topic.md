# A gap in a topic that does not sync can go unseen

**Still open** for a topic that an operator has made without `flush.messages=1`.

**Found by** a reading of [the design of the partitions' ends](../kafka-ends.md).

**How it shows.** The brokers lose acknowledged alerts, a later one lands in their place, and the leader dies before it has stored that. The next leader finds the partition as long as it should be.

**What was done.** Every topic of an earlier release lacked that setting, so an upgraded cluster had this by default. A take-over now adds it to a topic that has those releases' settings.
Without the permission `AlterConfigs` it only warns.

**Why the rest stays.** Asking the brokers where a stored epoch ended would show a loss before the last checkpoint. It cannot show one of alerts that were acknowledged after it, since nothing that outlives
the leader knows of those. They are sent again, but behind the later one, so a consumer that drops repeats drops them. Only a synced write prevents that, and an operator's topic keeps its settings.

**Cost.** An upgraded topic waits for its syncs, like a new one. To keep the old way, give it a `flush.messages` of its own first.

**Test.** `BrokerSettingsTest.aTopicOfAnEarlierReleaseIsMadeToSyncAndAnOperatorsChoiceIsKept`. `TopicWatchTest.aGapHaltsThePublisherAfterOneThatDiedAsItSawIt` is expected to fail.
