# catalog-unsigned-ids-rounded

**Found by** an independent test of input files. One id above 2^63 turned its whole column into doubles.

**Cause.** A whole number that no long holds was parsed as a real, and one real made the column `double`.

**Fix.** A column is left out, with a note, if a whole number in it would lose digits. With `--only` the table is refused. Keeping the bits as a negative long lost, since filters and JSON would show other ids.

**Test.** `CatalogReaderTest.noIdIsRounded`.
