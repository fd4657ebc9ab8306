# other-exposure-passed-as-thinned

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). An entry that was written anew under its id, with other and fewer rows, was reported as saved. No release did that.

**Cause.** Fewer rows than were saved counted as a sign of tidying, to cover files whose owner had changed.

**Fix.** No file may have been made or written since, and the time must be the saved one's.

**Test.** `WholenessTest.anotherTakeWithFewerRowsIsNoRemnant`.
