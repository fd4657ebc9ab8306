# One node's full disk stopped a third of a wide topic

`full-disk-stops-a-nodes-partitions`. **Found by** an independent test of the limits.

**How it showed.** A consumer of 256 partitions had 11,127 of 12,000 alerts after 80 s, and `problems` was empty. Such a topic fills a page of counts every 31 exposures.

The cause, the fix, its cost and the tests are those of [full-disk-stops-kafka-partitions](full-disk-stops-kafka-partitions.md).
