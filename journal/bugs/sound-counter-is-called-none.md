# sound-counter-is-called-none

**Found by** an independent test of the watcher. A survey stopped with "its name has no counter" at `exp_00100000`, and when a night began at 12 on the date on which the last had ended. Release 4.0 sent both.

**Cause.** [The rule for entries with no number](late-sealed-parts-dropped.md#an-exposure-with-no-number) wanted three leading zeros in a long counter, and let one start again within a date only at 0 or 1.

**Fix.** One leading zero is enough. A number that has counted in the last names may start again anywhere.

**Tests.** `CountersTest.theFourthWaitsUntilTheThirdIsGivenUp` and `aCounterMayStartAgainAndAConstantIsNone`.
