# kafka-python often never read a topic that appeared while it ran

**Found by** an independent test of Kafka's consumers, as `consumers/kafka-python-never-reads-a-new-topic`.

**How it showed.** Ten of twelve consumers with polls of 100 ms went on with no error, and none of the new topic's alerts.

**Cause.** The client joins again for the new topic. If its poll ends while the answer to `SyncGroup` is on its way, it never takes the assignment up. That answer waited out the 50 ms pause after the consumer's own commit.

**Fix.** A change of members cuts that pause short, at a pace of its own. With that alone, two of twelve were still stuck on a busy machine, and any far consumer would be.

So `IgnoredAssignment` also wakes such a member. If it has gained partitions and has not asked for their offsets by its second heartbeat, that one says that the group is rebalancing. Only connections that never asked for the versions are treated so, as kafka-python's later ones do not. The script then passed three times in three.

**Cost.** The log may get 40 writes of groups a second, and a burst of 200, where it got 20. A kafka-python consumer that seeks by itself on each assignment joins once more.

**Test.** `WideGroupsTest.aMemberThatIgnoresNewPartitionsIsToldOnceToJoinAgain`, and `WriteQueueTest.onlyMembersCutThePauseBetweenWritesShort`.
