# Half of a cluster of two acknowledged uploads on one disk

**Found by** an independent test of `go-on`, before any release had it.

**How it showed.** Each half of a cluster of two was told to go on without the other. Each then answered 201 to an exposure of three rows, with other content under the same id, and published it.

**Cause.** After that order the log has one voter, while the map keeps two. An exposure file is counted against the map's voters, and so waits. But rows of up to 2 KiB travel in the log's entry, which one disk committed.

**Fix.** Nothing travels in an entry while the log has one voter and the map more. So a half saves nothing until its partner or a new node is there. Two halves that both got the order are still rivals, but hold the same exposures until one gains a node.

**Test.** `OperationsEndToEndTest.aClusterOfTwoReplacesANodeWhoseAddressIsGone`.
