# Deleted positions came back in a topic with one replica

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** The status stayed `publishing`, and later one dead broker of three stopped Kafka.

**Cause.** That of [deleted-topic-is-remade-and-written-to](deleted-topic-is-remade-and-written-to.md). Nothing watched or checked `skytile-positions`.

**Fix.** It is watched like the others. The leader makes it again and stores the positions that it remembers. If the brokers were quicker, the topic is not compacted, and that halts with the cure, also on a cluster that already has such a topic.

**Cost.** A hand-made `skytile-positions` without the compaction that the manual asked for now halts the publisher.

**Test.** `TopicWatchTest.deletedPositionsAreStoredAgainButNotInATopicThatForgetsThem`.
