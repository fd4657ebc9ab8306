# slow-outward-link-starves-stock-readers

**Fixed where a node's peers share its slow link.** **Found by** [a fault run](../fault-tests.md) in which only what one node sent was slow. Its tiles kept up, so it stayed fit, and a subscriber had an exposure after 61.9 s. `listen` and the client packages leave such a node. A reader that only resumes after a cut stayed.

**Cause.** A write that completes late looks the same whether the node's link, the reader's link or the reader itself is slow, and a slow reader is promised that it is never cut.

**Fix.** Once a full socket has made a stream 10 s late, the node offers twice that reader's rate to two peers in turn, for 4 s each. If neither takes it, it asks one of them to do the same to the other.
Only if that succeeds does it cut the late readers that get at least a quarter of what its peers got, and refuse those clients' new streams for 15 s. The reader sets the threshold, so no link's speed is assumed, and a node cuts nobody unless another is shown to be better.

Three real nodes took an exposure of 20,000 rows every 6 s, whose alerts had 15 MB or more. Each row is one run.

| fault | the reader's waits, s |
| --- | --- |
| Its node's outward link is 8 Mbit/s, before | 17, 28, 40, 52, and rising |
| The same, after | 20, 16, 10, 4, and then 0.5. It was cut once, after 22 s |
| The link is sound, and the reader takes 1 MB/s | 15, 24, 34, 44, and rising. It was never cut |

**What lost.**

- Cutting any live stream that lags breaks the promise to slow readers.
- The kernel can tell a reader that does not read from a path that is full, but not which end of the path.
- Cutting when all of several addresses crawl misses a lone subscriber, and lets two strangers cut a quiet node's readers.
- Timing peers against a fixed rate would call every node unfit where all links between sites are narrow.

**Cost.** Two messages, behind feature level 3. While a reader is that late, its node sends a peer up to 32 MiB every 15 s, and three times that crosses the network if the link is slow. A link that a crowd has filled counts as slow too, so its late readers are moved.

**What stays.** The fault may lie on a path that peers do not use, the node may have under two peers, as a mirror has, or the link may still give a peer 8 MB/s.
In the first two the node sees just what a sound node with a reader on a narrow line sees, and must not cut. We looked again, and found no way to tell them apart.

**Tests.** `OwnLinkTest`. For a node with no peers, `CrowdedStreamsTest.aNodeWhoseWritesAllCrawlSendsItsReadersAwayWithinTheMinute` is still expected to fail.

## A second reader's attempt

A mirror has one other connection, to its upstream. If its own link is what is narrow, then that connection shares a queue with the reader's. Its round trip should grow, and bytes sent on it should slow the reader. Neither sign needs a second peer.
We tried both with plain sockets and BBR, through a router that gave 8 Mbit/s either to both connections together, or to each on a line of its own. Each row is one run.

| what is narrow | the router's queue | other flows to the peer | the peer's round trip, ms | the reader's kB/s, before and during a trial |
| --- | --- | --- | --- | --- |
| the shared link | 100 ms | 0 | 13 | 957, 316 |
| each line | 100 ms | 0 | 0.4 | 957, 956 |
| the shared link | 4 kB | 0 | 1.5 | 957, 840 |
| each line | 4 kB | 0 | 0.2 | 957, 957 |
| the shared link | 100 ms | 8 | 113 | 66, 96 |
| each line | 100 ms | 8 | 113 | 957, 957 |

Both signs work on a quiet link with a long queue. With a short one, the round trip grows by only a millisecond. Beside other traffic, such as Kafka's, both fail: the round trips are equal, and the starved reader did not slow down at all.
As grounds for a cut they would catch only the quiet case, and need a public route that swallows a mirror's trial. As grounds to spare [a reader at a far site](slow-reader-at-a-far-site-shuts-out-subscribers.md), they would keep the starved reader of the fifth row. Neither was built.

A lone node has no other node to send a reader to, so no cut could bring its alerts sooner. A mirror does not know whether its readers can reach another.

The new delivery does not change this: a reader's position says how late it is, and not whose link is slow.

## A third reader's attempt, built

The expected failure asks that a node without peers cut the readers whose path is full. The commit "Let a node without peers cut the readers whose path is full" does so, and the next one removes it.

A real mirror served a reader that only resumes after a cut. Eight exposures of 15,000 rows came 6 s apart, and their JSON took 9 s each at 8 Mbit/s. Each row is one run of 70 s.

| what is narrow | the reader knows | the reader's waits, s | the same with the cut | cuts |
| --- | --- | --- | --- | --- |
| the mirror's link | a node too | 13, 17, 20, 24, 28, 31 | 15, 18, 16, 11, 5, 1, 0, 1 | 1 |
| the reader's own line | a node too | 14, 17, 21, 25, 28, 32 | 17, 22, 26, 30, 34, 38 | 3 |
| the mirror's link | only the mirror | as in the first row | 16, 20, 38 | 2 |

So the cut cures the first case. But it cuts a reader on a narrow line again and again, which ends a program that does not resume, and breaks the promise to slow readers. And it halved the alerts that the third reader got, since it was also refused for a while.

The mirror cannot cut only in the first case. Its kernel saw the same in the first two: a round trip of 45 ms, a window of 37 packets, and 7.6 or 7.7 Mbit/s delivered. The first and third differ only in what the reader knows, and a plain reader does not say.
Only the reader can decide, as ours do. **This stays open.**

Not built: with one peer, a node could cut once that peer sends it more than it can send back. But a slow inward link of the peer looks the same, and the reader would then be sent to the worse node.
