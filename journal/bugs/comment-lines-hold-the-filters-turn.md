# comment-lines-hold-the-filters-turn

**Found by** a timing of odd watchlists: 4 MiB of `#` lines took 3.7 s, in the one turn for large filters.

**Cause.** A comment is checked for being a row whose name starts with `#`, and that check compiled its pattern for every line.

**Fix.** The line is scanned by hand. Compiling the pattern once was the first try, but 8 MiB of `#,,,x` lines still took 2 s.

**Test.** `HostileTablesTest.commentLinesCostLittle`.
