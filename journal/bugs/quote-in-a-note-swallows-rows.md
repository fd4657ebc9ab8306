# quote-in-a-note-swallows-rows

**Found by** an independent test of watchlists. Two ditto marks swallowed the rows between them.

**Cause.** A quoted value may span lines.

**Fix.** `CsvShape.holdsRows` reads such a value again with its quotes as text. If that gives rows, with numbers in the known columns, the file is
refused under any separator. Forbidding all values of several lines would refuse real notes.

**Wrong guess.** Counting numbers past the value's first line missed a note that comes before the position.

**Cost.** A note that really holds a whole row of its table is refused. `CsvTest` had one, byte for byte the same as a note that begins with a
quote above one that ends in arcseconds. Its second line is now two values short, so a piece that was cut inside it still fails the test.

**Test.** `TextRowsTest.strayQuotesSwallowNoRow` and `aNoteMayHaveSeveralLines`.
