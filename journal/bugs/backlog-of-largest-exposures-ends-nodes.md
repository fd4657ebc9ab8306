# backlog-of-largest-exposures-ends-nodes

**Found by** a check of the collector's settings on the largest exposures. `bench rate --detections 2000000 --exposures 4 --fields 1 --mean-history 1 --warm-ups 1` sends four of them at once, over ten million stars.
Two of 5.0.0's three nodes ran out of heap, with the default memory. Nothing was lost, but the cluster stood still.

**Cause.** The rule had 8.5 million objects to read, and `NearbyObjects.Room` allows so many because it counts them once.
But a batch behind another kept them as the tiles had given them, in case a guess proved wrong, and ruled on a copy with the earlier batch's additions. Samples of a full heap had 340 MB in the first, 370 in the copy, and 410 in its catalogue.
By the code, a second attempt also begins while the first one's verdicts are held. And a batch that the leader had given up, as it does with a node that keeps collecting, left its turn for memory while its rule still ran.

**Fix.** A batch makes no early attempt unless it has room for two, and each of its steps lets go of the last one's objects. A batch that is given up keeps its turn until its steps have ended.
Two runs of the same load then ended with all nodes alive, one with each size of [regions](../a-row-beside-release-4.md#the-collector).

**Cost.** Such a batch gives the next no guess, so a row of overlapping fields of that size is ruled one after another.
The load is still near the bound: up to 1,810 of 2,048 MiB were in use after a full collection, and a run had 29 or 39 of those.

**Test.** `DenseFieldTest.aBatchBehindAnotherIsTriedEarlyOnlyWithRoomForTwoAttempts`. The turn has no test, since a step of the simulation takes no time.
