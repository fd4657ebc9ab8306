# Slow consumers of a wide topic ran a node out of heap

`wide-topic-of-long-histories-stops-node`. **Fixed. Found by** an independent test of the limits.

**How it showed.** Ten stock consumers of a topic with 256 partitions, whose alerts had 0.2 MB each, ended a node of 1 GiB in 8 s. 44 ended one of the default size.

**The cause.** Every partition of a connection is a stream, and `AlertPull` copied an alert to the heap before it looked at the share. A full share only lowered the point at which a stream stopped, so each kept up to two whole alerts.

**The fix.** An alert is counted before it is copied. One that finds no room is withheld: the fetch learns its length, makes room in the limit on unread answers, and only then has the stream offer it again. [The design](../subscribers-memory.md) has the options.
A batch is also given back once it has been sent. Before, an idle partition stayed in the count with its last batch.

**What it costs.** While the share is full, a partition reads 8 KiB ahead and not 16, and larger alerts go one at a time. A withheld alert whose fetch does not come within a second is built twice. A fetch may take a second longer than it asked for.

**Tests.** `SubscriptionsTest.largeAlertsAreNotCopiedPastTheShareAndStillComeWhole`, and `LiveHeapEndToEndTest.consumersThatStopInAWideTopicOfLongHistories`.

Two older tests in `SubscriptionsTest` now add the 64 bytes of each alert's objects, as the share does. In one, the most that ten pulls may hold beyond the share fell from 170 KiB to 80. The least fell by 1 KiB, since a pull now stops before the alert that would pass the share, and no longer after it.
