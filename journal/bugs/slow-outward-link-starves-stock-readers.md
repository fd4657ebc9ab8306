# slow-outward-link-starves-stock-readers

**Open.** **Found by** [a fault run](../fault-tests.md) in which only what one node sent was slow. Its tiles kept up, so it stayed fit, and a subscriber had an exposure after 61.9 s. `listen` and the client packages leave such a node. A reader that only resumes after a cut stays.

**Cause.** A write that completes late looks the same whether the node's link, the reader's link or the reader itself is slow, and a slow reader is promised that it is never cut.

**What was considered, and not built.**

- Cutting a live stream that lags breaks that promise for every slow reader.
- The kernel can tell a reader that does not read from a path that is full, but not which end of the path. Cutting then would end a plain `fastavro.reader` on a narrow line at each crowded exposure.
- Cutting when all of several addresses crawl misses the run above, which had one full subscriber, and lets two strangers cut a quiet node's readers.
- A node that sees a full path could time a few megabytes to two peers, and call itself unfit if both crawl. That is sound where peers and subscribers share the link, and is the next thing to try. It needs a new message, and separate machines to set its threshold.

**In general no fix exists.** Take a node whose link to subscribers is slow, and a sound node whose only reader is on a line just as slow. If calls to peers take another link, or there are no peers, both see the same writes and the same acknowledgments.
The first must cut its reader, and the second has promised not to. Counting [acknowledged bytes](slow-reader-evicted-as-stalled.md) does not tell them apart. Timing peers would cover only a shared link, and with a wrong threshold it would cut the readers of a sound, busy node.

**Test.** `CrowdedStreamsTest.aNodeWhoseWritesAllCrawlSendsItsReadersAwayWithinTheMinute` is expected to fail.
