# rows-below-a-second-table-comment-dropped

**Found by** an independent test of [the fix for VizieR's tables](vizier-several-tables.md), which caused it. Rows under a second `#Table` comment, with no header of their own, vanished.

**Cause.** Their first row was taken for the header, and a table with no known names is passed over.

**Fix.** The comment begins a table only if a header is shown to follow: names that suggest a position, or names that are no numbers above VizieR's dashes. Otherwise the table above goes on, as in 3.0.0. If that table is one that is passed over, the file is refused. So is a zero byte in such a table, since it could hide a mark.

**Wrong guess.** The first fix refused a header with a decimal number in it. That missed a row of integers, and refused VizieR's column `3.6mag`.

**Tests.** `TextRowsTest.viziersMarksAmongRowsLoseNone` is seeded, and mixes headers, notes and bare rows. `WholeOrRefusedTest.rowsBelowASecondTablesCommentAreNotTakenForItsHeader` asserted the refusal, and now asserts every row.
