# wrong-first-chip-refuses-the-rest

**Found by** an independent test of senders. One chip with a wrong time came first, and each of the next three right ones was refused.

**Cause.** After 2 s a gathering lost to any that was larger, or as large and older, however few chips that had.

**Fix.** A gathering is refused only if it would stay behind with every chip that has yet to come. A chip that comes again with another time counts for the later one. All gatherings of an id share one deadline, which saves only the largest.

**Cost.** A worker with a wrong time waits for its 409 until most chips have come.

**Test.** `DeadlineSimulationTest.onlySilentWritersAreGivenUp`.
