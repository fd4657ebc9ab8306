# spaced-table-of-5.0-cannot-come-back

**Found by** an independent test of [resends](../resend-by-receipt.md). A table that 5.0.0 had saved, with spaces between its values and one at each row's end, got a 400 as a repeat and as a resend. No release had this bug.

**Cause.** The new suspicion of R's row names lay below the `Mapping`, so no reading of a resend turned it off.

**Fix.** It does not apply to a table that may be saved already. A new table is also taken if the value after its leading ids has a decimal point, which a shifted id would not have. The table of an export now keeps the reading of 5.0 too.

**Cost.** Unquoted row names still pass if one of those leading ids is empty in each of the first 100 rows, [unless the first is the chip](row-names-beside-a-chip.md).

**Test.** `SurveyUnitsTest.rowsThatOnlyNowLookShiftedCanStillBeResent`, and a new case in `RowNamesTest`.
