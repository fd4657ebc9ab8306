# Every node counts the whole past for Kafka

**Open. Found by** [the first night among two billion objects](../two-billion-objects.md#the-hard-cases), which had no Kafka consumer.

**How it showed.** Three to eight minutes after its first start, each node took in 36 GB over up to 270 s, and spent over a core on that. The night still kept the minute.

**Likely cause.** We took no profile, but the times of the counts' files agree, and it did not recur after a restart. `CountedTopic` numbers the topic `alerts` by listing every row that it has not counted.
Nodes wake at random moments so that the later ones can copy an earlier one's pages. A loaded past takes as long to count as those moments lie apart, so all began before any had finished. An upgraded survey's past would do the same.

**The fix to try.** Each owner counts its own shards, so that only sums cross a link. Then the cost does not grow with the number of nodes.

**Test.** None yet.
