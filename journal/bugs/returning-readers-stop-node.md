# returning-readers-stop-node

**Found by** an independent test of streams. 300 readers that resumed at different exposures of 400,000 detections ran a node of 1024 MiB out of heap, and 600 one of the default size.

**Cause.** Each stream held its exposure's listing, 8 MB, while it waited for its turn to fetch. The cache had long dropped that listing and counted it nowhere, and the next reader made another copy. A chunk's keys and columns were held in the same way.

**Fix.** A stream holds a listing, and keys from it, only during a turn, and turns are granted within a budget. [The design](../turns-for-streams.md) has the rules and what lost. Columns are held only by the stream that is waiting for them.

**Cost.** In such a crowd a reader is served in bursts, with heartbeats between them, and an exposure may be listed more than once. The case above, on four busy cores, gave 36 GB in 70 s and cut nobody. At 512 MiB, 600 filtered readers at 23 exposures, some of them pausing, each got the bytes that it gets alone.

**Tests.** `CrowdedStreamsTest.readersAtDifferentExposuresWaitForTheirListings`, and `everyReaderOfACrowdGetsTheBytesThatItWouldGetAlone`, whose readers pause at random.
