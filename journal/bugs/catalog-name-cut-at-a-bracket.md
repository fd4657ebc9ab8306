# catalog-name-cut-at-a-bracket

**Found by** an independent test of input files. `Redshift (z)` beside `Redshift` refused the table, and `E(B-V)` was called `E`.

**Cause.** Every last bracket was taken for a unit, and a catalogue's columns were bound by those names.

**Fix.** They are bound by their places. `CatalogNames` drops only square brackets and known units, and each new name is printed.

**Cost.** Such a table gives other names, and so another hash, than in 5.0.

**Test.** `CatalogReaderTest.everyColumnGetsANameOfItsOwn`.
