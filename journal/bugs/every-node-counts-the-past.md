# Every node counted the whole past for Kafka

**Found by** [the first night among two billion objects](../two-billion-objects.md#the-hard-cases), which had no Kafka consumer.

**How it showed.** Three to eight minutes after its first start, each node took in 36 GB over up to 270 s, and spent over a core on that. The night still kept the minute.

**Cause.** `CountedTopic` numbers the topic `alerts` by listing every row that it has not counted. Nodes woke at random moments so that the later ones could copy an earlier one's pages.
A loaded past takes as long to count as those moments lie apart, so all began before any had finished. That night took no profile, but the times of the counts' files agree, and in the test below all four nodes counted.

**Fix.** While nobody reads a topic without a filter, one live node counts it, and the others only copy its pages. The topic's id picks that node from the view that consumers are given.
Nodes that disagree about the view count twice or later, and get the same offsets. The night was not run again.

**Not built.** Each owner could count its own shards, so that only sums cross a link. That would also make the count quicker with each node, but needs a new message.

**What stays.** One node still lists the whole past once. A node that a consumer asks before then counts the rest itself, since its reader must not depend on another node.

**Test.** `CountedTopicTest`.
