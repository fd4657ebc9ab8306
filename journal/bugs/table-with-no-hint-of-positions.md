# table-with-no-hint-of-positions

**Found by** the review of [the fix for further tables](second-table-dropped.md). A further table with positions in `col1` and `col2` was passed over.

**Cause.** A table was left out unless a name hinted at positions. No list of names is complete.

**Fix.** [The burden is reversed](../unclear-input.md): a table is left out only if its units, UCDs or values show that it holds no place. Integers count too, unless they are named as counts or number the rows. A list of ids may have no other table with rows.

**Cost.** A quality table of unitless decimals has the same bytes as positions, so `ingest` now needs `--skip-other-tables` for it.

**Tests.** `WholeOrRefusedTest.aFurtherTableWithPositionsUnderAnyNamesIsRefused` and `MeaningTest.aFurtherTableIsLeftOutOnlyIfItCannotHoldAPlace`.
