# quiet-chip-table-holds-whole-sealed-exposure

**Found by** a second independent test of [the judge of wholeness](../wholeness.md). A sealed FITS file with an extension for each chip, or a folder of `R01_S00.csv` and the like, stopped the queue for one quiet chip. No release did that.

**Cause.** A table with no rows counted only if a number in its path gave its chip.

**Fix.** Under one seal, as many tables without rows as there are chips without rows account for those. Beside a chip that is marked `.missing`, such an entry still waits.

**Test.** `WholenessTest.aSealsTablesAreCountedWhereTheirNamesGiveNoChips`.
