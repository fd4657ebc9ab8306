# catalog-names-that-differ-by-case

**Found by** an independent test of input files. A table with `Bmag` and `BMAG` was refused.

**Cause.** Filters ignore letter case, and nothing could rename a column.

**Fix.** The later one gains a number, as `BMAG_2`. So does a column called `row`, which was left out.

**Test.** `CatalogReaderTest.everyColumnGetsANameOfItsOwn`. `CatalogSearchTest` expected the refusal and the lost `row`, and no longer does.
