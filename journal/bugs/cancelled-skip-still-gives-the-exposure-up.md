# cancelled-skip-still-gives-the-exposure-up

**Found by** an independent test of operators' commands. Exposure 3 was saved straight after 1, 17 s after the skip of 2 was cancelled. (`operators/cancelled-skip-still-gives-the-exposure-up`)

**Cause.** A gathering resolved its `previous` through the skips once, when its first chip came.

**Fix.** It keeps what its requests named, and resolves that at each review and in the save.
The same mistake was made with `units`: chips that were read before and after a change were joined. A change now has all sent again, and the watcher reads its own anew.

**Cost.** None.

**Test.** `DeadlineSimulationTest.aCancelledSkipHoldsTheChipsThatWereToFollowIt`; `WayInModelEndToEndTest`, with `UNITS_CHANGE`.
