# streams-spill-into-memory

**Found by** a review. Streams' blocks and large uploads that did not fit in a node's memory went to the system's temporary folder. On Debian 13 that
is memory too, so stalled readers could take about 1 MiB each beyond `memory-mib`.

**Fix.** `SpillFiles` puts both in nameless files in the data folder, and leaves `reserve-mib` free for the data. Only streams' unfinished blocks, of at
most 512 KiB each, may go into that reserve.

**What lost.** Pointing `java.io.tmpdir` at the data folder would move the native libraries there too, and a node could then not start on a disk that is
full or mounted `noexec`.

**Test.** `SlowReadersTest.readersThatStallAtOnePlaceHoldNobodyUpAndLoseNothing` finds the file among the node's descriptors.
