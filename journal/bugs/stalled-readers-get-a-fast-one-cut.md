# stalled-readers-get-a-fast-one-cut

**Found by** a load test at 1024 MiB, with 600 readers that never read. The one that did read was cut.

**Cause.** When the queues were full somebody had to be cut at once, before anyone had stalled for 3 s. The rule then took the largest queue, and the fastest reader has the largest.
[Two earlier tries](../who-gives-way.md#readers-that-never-read-on-a-small-node) changed who counts as stalled, and failed, because at that moment there is no evidence to judge by.

**Fix.** Wait for the evidence. With the memory full, a stream waits for a turn, and only streams that have kept the node waiting for 3 s are evicted, the longest waiting of the heaviest client first. They are counted in `skytile_limit_evicted_total`. See [the design](../turns-for-streams.md).

**Cost.** A reader can wait 3 to 4 s when those who do not read have just filled the memory. If it shares their address, it can wait that long for each memoryful of them.

**Test.** `CrowdedStreamsTest.aReaderIsNeverCutForThoseThatDoNotReadWhetherOrNotTheirStreamsAreOver`, and `aReaderFromElsewhereNeedNotOutlastThoseThatDoNotRead`.
