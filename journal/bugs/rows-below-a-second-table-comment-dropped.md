# rows-below-a-second-table-comment-dropped

**Found by** an independent test of [the fix for VizieR's tables](vizier-several-tables.md), which caused it. Rows under a second `#Table` comment, with no header of their own, vanished.

**Cause.** Their first row was taken for the header, and a table with no known names is passed over.

**Fix.** Such a table is refused if one of its names is a decimal number.

**Still open.** A first row of only integers is still taken for a header, so the script that found this still fails.

**Test.** `WholeOrRefusedTest.rowsBelowASecondTablesCommentAreNotTakenForItsHeader`.
