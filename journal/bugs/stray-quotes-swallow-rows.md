# stray-quotes-swallow-rows

**Found by** an independent test of CSV files. With a `"` at the start of one note and a `5"` some rows later, the rows between were lost, and the exposure was saved.

**Cause.** [The first fix](quote-in-a-note-swallows-rows.md) had four gaps, which a seeded test with the marks in any two cells showed. It took lines for rows only if most known columns held numbers, which names and
unreadable fluxes outweigh. It did not look past the header's last column. It excused a value whose brackets happened to pair up. And marks in different columns gave one bad row, which could be skipped with all that it had swallowed.

**Fix.** A position is enough to make a line a row. Every cell is looked at. Brackets excuse a value only if it ends with one. A value of several lines in a row of the wrong width refuses the file.

A later run with marks at any place, the header included, saved 21 of 200,000 files wrong. In each, a mark before the last name made the rest of a row into names. So a name whose later lines hold a number refuses the file.

**Cost.** A bad row with a real note of several lines can no longer be skipped.

**Test.** `TextRowsTest.strayQuotesInAnyTwoCellsSwallowNoRow`.
