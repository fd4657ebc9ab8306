# catalog-row-without-a-position

**Found by** an independent test of input files. Seven rows with no position refused all of OpenNGC.

**Cause.** Any bad row refused the table.

**Fix.** Such a row can be near nothing, so it is left out with a note. `--skip-bad-rows` leaves out the other bad rows. All rows keep their numbers.

**Test.** `CatalogReaderTest.rowsThatAreLeftOutKeepTheirNumbers`.
