# matching-memory-wait

**Found by** an independent reading of [an earlier fix](pipeline-sized-by-the-leader.md). The wait itself has not been seen.

**Cause.** For every three owners, the leader kept as many rows under way as one node can carry. That assumed even shares. With large tiles or a small field, one owner has all the rows.
Later exposures could then hold its memory for deciding while they waited for an earlier one, which waited for that memory until a timeout.

**Fix.** The rows under way are what one node can carry, however many owners there are.

| option | why not |
| --- | --- |
| Bound by the largest real share | The leader does not read the rows, and a footprint does not say where in it they lie |
| Let an earlier exposure overdraw the memory | If they arrive in falling order, every one does |

**Cost.** With over three owners, fewer than twelve exposures are under way once each has over a twelfth of the largest allowed, which is 166,000 detections at the default memory. That was not timed.

**Not covered.** [Owners that all hang](lone-owner-is-never-blamed.md) are another fault.

**Test.** `SharedMatchingTest.noNodeHasMoreRowsUnderWayThanTheSmallestHasMemoryFor`.
