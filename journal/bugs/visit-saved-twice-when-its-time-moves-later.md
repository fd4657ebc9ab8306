# visit-saved-twice-when-its-time-moves-later

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A renumbered visit that was processed again, with its earliest chip failing in place of another, was saved twice.

**Cause.** To spare fast cameras, [the first fix](late-chip-saves-a-visit-twice.md) knew a later time only if its rows were a part of the saved ones.

**Fix.** Any renumbered visit within a second of a saved one of its band is that one.

**Test.** `NumberingTest.aVisitIsTheSameOneThoughItsEarliestChipCameOrWent`.
