# chip-called-missing-is-saved

**Found by** an independent test of senders. A writer took its chip back with `missing 2`, and the rows were saved all the same.

**Cause.** A gathering only ever added to what it had.

**Fix.** The later word on a chip counts (`Pile`). A watcher's request replaces its earlier ones as a whole (`Piles`), so deleting a manifest takes its chips back too. A corrected coverage replaces the earlier one, and not only the outlines that both have.

**Cost.** Over HTTP, a request whose `missingChips` names another worker's chip now takes that chip out if it comes later. That worker gets a 409.

**Test.** `DeadlineSimulationTest`; `WayInModelEndToEndTest`, with `CHIP_IS_RETRACTED` and `MANIFEST_IS_DELETED`.
