# Deleted heads are not made again

`limits/deleted-heads-are-not-made-again`. **Found by** an independent test of limits. The folder `heads` was deleted under a running node, as the manual allows. It stayed empty, and each replay walked 488,000 histories.

**Cause.** That of [lost heads](lost-heads-are-not-made-again.md). Besides, a node noticed a deleted file only when it read it, which it does not while the pages are in memory.

**Fix and cost.** The same, and the log compares its files with the folder's listing every 30 s.

**Test.** `HeadLogSimulationTest.anIdleNodeStoresLostHeadsAgainOnceItCanAndNoSooner`, with `deleted`.
