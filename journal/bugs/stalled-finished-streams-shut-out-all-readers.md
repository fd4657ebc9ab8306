# stalled-finished-streams-shut-out-all-readers

**Found by** an independent test of streams. Beside 1,100 readers that never read the end of a short stream, every other stream was cut at its first alert, and the node looked healthy.

**Cause.** A stream gave up its slot when its last block was queued. The block stayed in memory, but its owner could no longer be seen, limited or evicted. A stream that found no victim was cut itself.

**Fix.** Stopping and closing are now two events. A stream that has ended, or has met another recipe, takes no more steps, but keeps its slot and its line in the operator's list until its connection closes. And a stream that finds the memory full [waits](stalled-readers-get-a-fast-one-cut.md).

**Cost.** A reader that is slow to take its last blocks counts towards the limits on streams for that much longer.

**Test.** `CrowdedStreamsTest.aReaderIsNeverCutForThoseThatDoNotReadWhetherOrNotTheirStreamsAreOver`.
