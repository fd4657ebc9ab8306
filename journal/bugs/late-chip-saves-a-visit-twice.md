# late-chip-saves-a-visit-twice

**Found by** an independent test of feeding. A visit with a long id was saved while its earliest chip was marked `.missing`. When that chip came, the watcher under `--jump` saved the visit again, and plain `ingest` advised `--jump`.

**Cause.** A renumbered visit is recognized by its time, which is its earliest chip's, and the two had to be equal.

**Fix.** A visit is also the saved one of its band within a second of it. The time moves the other way if the earliest chip's file is deleted, which needed no `--jump`.
`ingest` now leaves out the late file of a marked chip, as the watcher does. Rows without an id are refused within a second of any saved exposure, and not only the last.

**Cost.** Renumbered visits of one band that are under a second apart can only be sent in one run.

**Tests.** `NumberingTest.aVisitIsTheSameOneThoughItsEarliestChipCameOrWent` and `noJumpLetsRowsWithoutAnIdInWithinASecondOfAnyExposure`, `WholenessModelTest`.
