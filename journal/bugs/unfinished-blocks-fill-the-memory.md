# unfinished-blocks-fill-the-memory

**Found by** [the audit of public routes](../what-strangers-can-cost.md). At 512 MiB, 1,000 live Arrow streams with different filters used up the memory outside the heap, and 861 were cut with an `OutOfMemoryError`.

**Cause.** A block counted only once it was queued. A filtered stream gathers up to 512 KiB for one, all through an exposure.

**Fix.** Past a budget, the start of an unfinished block lies in a temporary file. The same flood now cuts nobody.

**What lost.** Sending a block early changes a stream's bytes, which stripes rely on. Making streams wait before they begin a block can deadlock with the turns at listings, and lets slow filters hold up everybody. Evicting cuts readers that read.

**Cost.** Past the budget, a write for each run of alerts. If the temporary folder takes none, that stream is cut.

**Since then** such a block is [dropped and built again](../unsent-blocks-are-a-cache.md), and takes no file.

**Test.** `StreamSendingTest.blocksEndAtTheSameAlertsThoughNoMemoryHoldsThemAllUnfinished`.
