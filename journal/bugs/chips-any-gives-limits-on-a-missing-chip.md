# chips-any-gives-limits-on-a-missing-chip

**Found by** an independent test of [the judge of wholeness](../wholeness.md). Under `--chips any`, a chip that was marked `chip3.missing` beside one table gave upper limits.

**Cause.** `any` skipped the check of marks with all the others.

**Fix.** [A marked chip gives no limits](missing-chip-with-a-header-gives-limits.md) under any option, and a mark whose chips are unknown refuses the coverage under `any` too.

**Test.** `WholenessTest.aMarkedChipGivesNoLimitsWhateverItsWriterLeft`.
