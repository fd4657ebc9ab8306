# catalog-of-5.0-cannot-be-added-again

**Found by** an independent test of the fixes to units and catalogues. A table with `4.0` in a column, which 5.0.0 had added, was refused as another catalogue when it was added again to mend lost files.

**Cause.** [Whole reals now make a long](catalog-whole-reals-stay-double.md), so the hash differs.

**Open.** Remove the catalogue and add it again. A fix would also read the table as 5.0 did, and take that reading if its hash is the stored one. No value is wrong.

**Test.** `CatalogReaderTest.aTableWithWholeRealsCanBeReadAsRelease50ReadIt` is expected to fail. It shows the cause, and must ask for the old reading once there is one.
