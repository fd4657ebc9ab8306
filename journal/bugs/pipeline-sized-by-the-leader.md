# The pipeline is sized by the leader's memory

**Found by** a reading of [matching at the owners](../matching-at-owners.md), before its release.

**Cause.** The leader kept as many rows under way as its own memory allows. On a smaller node, later exposures could then hold all the memory for deciding while they waited for an earlier one, which waited for that memory. Only a timeout would part them.

**Fix.** The bound follows the least `memory-mib` in the map, as the largest exposure does.

**What remained.** With over three owners the bound [assumed even shares](matching-memory-wait.md).

**Test.** `SharedMatchingTest.noNodeHasMoreRowsUnderWayThanTheSmallestHasMemoryFor`. It checks the bound. The simulated nodes share one process's memory, so the wait itself was not shown.
