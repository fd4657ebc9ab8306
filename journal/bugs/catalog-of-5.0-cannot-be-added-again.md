# catalog-of-5.0-cannot-be-added-again

**Found by** an independent test of the fixes to units and catalogues. A table with `4.0` in a column, which 5.0.0 had added, was refused as another catalogue when it was added again to mend lost files.

**Cause.** A catalogue is known by its hash, and the fixes changed how tables are read: [whole reals](catalog-whole-reals-stay-double.md), names with brackets, long ids, blank integers and the units of radii. Some tables that 5.0.0 took are even refused now.

**Fix.** If the name is taken and today's reading gives another hash, `catalog add` reads the table as 5.0 did. It sends that reading only if its hash is the stored one, and says so. No new catalogue can get the old faults.

**Cost.** Adding a table under a name that is taken reads it two to four times.

**Test.** `CatalogFileTest`, with hashes that 5.0.0 gave. It replaces an expected failure in `CatalogReaderTest`, which could only ask today's reading for the old type.
