# half-tidied-entry-with-a-late-chip-holds

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A renumbered visit that had gained a late chip and lost its earliest held the queue.

**Cause.** [Its time had moved later](visit-saved-twice-when-its-time-moves-later.md), with no fewer rows.

**Fix.** That entry's.

**Test.** `ChipDeadlineTest.aHalfTidiedVisitWithALateChipHoldsNothingUp`.
