# slow-outward-link-starves-stock-readers

**Open.** **Found by** [a fault run](../fault-tests.md) in which only what one node sent was slow. Its tiles kept up, so it stayed fit, and a subscriber had an exposure after 61.9 s. `listen` and the client packages leave such a node. A reader that only resumes after a cut stays.

**Cause.** A write that completes late looks the same whether the node's link, the reader's link or the reader itself is slow, and a slow reader is promised that it is never cut.

**What was considered, and not built.**

- Cutting a live stream that lags breaks that promise for every slow reader.
- The kernel can tell a reader that does not read from a path that is full, but not which end of the path. Cutting then would end a plain `fastavro.reader` on a narrow line at each crowded exposure.
- Cutting when all of several addresses crawl misses the run above, which had one full subscriber, and lets two strangers cut a quiet node's readers.
- A node that sees a full path could time a few megabytes to two peers, and call itself unfit if both crawl. That is sound where peers and subscribers share the link, and is the next thing to try. It needs a new message, and separate machines to set its threshold.

**Test.** `CrowdedStreamsTest.aNodeWhoseWritesAllCrawlSendsItsReadersAwayWithinTheMinute` is expected to fail.
