# simulated-table-converted-twice

**Found by** an independent test of input files. Under `flux=uJy`, the table of `simulate` was saved 1,000 times too bright. The CSV of a light curve was open to the same.

**Cause.** Their titles state no unit.

**Fix.** The reader knows both by their columns, as it knows an export. Units in the titles lost: programs read these tables by name, and files that were already written would stay wrong. A resend is also tried [as release 5.0 read it](../claims-and-plain-remarks.md#resends).

**Cost.** A copy without those columns is a table like any other.

**Test.** `SurveyUnitsTest.ourOwnTablesAreNotConvertedAgainUnlessTheyWereSavedSo`, and `UnitsEndToEndTest.theTableOfSimulateIsNotConvertedAgain`.
