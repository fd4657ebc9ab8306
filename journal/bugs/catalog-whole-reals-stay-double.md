# catalog-whole-reals-stay-double

**Found by** an independent test of input files. Flags that pandas wrote as `4.0` made a `double`, so `&` was refused.

**Cause.** The type went by how a number was written.

**Fix.** A real counts as whole if it is, and is too small to have lost digits.

**Cost.** Such a table gives another hash than in 5.0.

**Test.** `CatalogReaderTest.realsThatAreSurelyWholeMakeALong`.
