# Kafka waits for its counts after a promotion or a power cut

**Open. Found by** [the last record of faults](../promises-of-release-5.md), on a machine whose load was about 170. Every consumer got every alert, at the right offset.

**How it shows.** After a promotion, and after all nodes had lost power, Kafka's alerts came up to 151 s late, where 99% of those over HTTP came within 9 s. A consumer that kept its own offsets waited too, so it is not only that groups read their topics again.

**The likely cause,** by reading. An offset is a count of all earlier alerts, so a node serves no new record of a topic until it has counted the past. It stores its counts every five minutes of its life, and the record restarted the mirrors more often than that.
Counting runs as a replay, at the lowest priority.

**What to try.** Store the counts when the counter first catches up, and count what is missing at a live stream's priority.

**Test.** None yet. It was found after the release's code had closed.
