# streams-spill-into-memory

**Found by** a review. Streams' blocks and large uploads that did not fit in a node's memory went to the system's temporary folder. On Debian 13 that
is memory too, so stalled readers could take about 1 MiB each beyond `memory-mib`.

**Fix.** `SpillFiles` puts both in nameless files in the data folder. Where that disk has under 1 GiB beyond `reserve-mib`, connections' blocks stay in memory, and bodies and unfinished blocks go to the temporary folder as before.

**What failed.** The first fix had only the data disk. An independent test found that a node at its reserve answered 503 to an upload of 80 MB, which 3.1.0 passed on to the other voters.
And unfinished blocks ignored the reserve: 900 anonymous filtered readers took 23 of a node's last 60 MiB, and could take up to 512.

**What lost.** Pointing `java.io.tmpdir` at the data folder would move the native libraries there too, and a node could then not start on a disk that is
full or mounted `noexec`.

**Test.** `SlowReadersTest.readersThatStallAtOnePlaceHoldNobodyUpAndLoseNothing` finds the file among the node's descriptors. `SpillFilesTest` has the full disk.
