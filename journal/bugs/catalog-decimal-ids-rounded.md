# catalog-decimal-ids-rounded

**Found by** an independent test of the fixes to units and catalogues. The id `5853498713190525697.0`, in CSV or as a Parquet decimal with a scale, became 5853498713190525952.

**Cause.** Only a number without a point was checked for lost digits.

**Fix.** `Row` also marks a whole number that is written to its last digit and differs from its double. The column is left out with a note, or refused under `--only`. A number such as `1e30` stays a real.

**Cost.** Such ids are not kept until they are written without the point.

**Test.** `CatalogReaderTest.noIdIsRounded`.
