# constant-number-stands-in-for-a-counter

**Found by** an independent test of the watcher. With no ids, `cam1_00001233` went straight after `cam1_00001231`.

**Cause.** The long number was taken for a date, as any eight digits were, so no gap showed. The 1 of `cam1` then passed for the counter that an entry must have.

**Fix.** A long number with a leading zero counts unless it follows a date. A date must have a year, month and day. A number that comes before the time in which two names differ is no counter, nor is a constant such as `cam1` or `v2`.

**Cost.** Names such as `c4d_20270105`, which nothing orders, need `--gaps`.

**Tests.** `CountersTest.theFourthWaitsUntilTheThirdIsGivenUp` and `aCounterMayStartAgainAndAConstantIsNone`.
