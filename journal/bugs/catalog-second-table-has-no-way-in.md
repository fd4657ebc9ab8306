# catalog-second-table-has-no-way-in

**Found by** an independent test of input files. A refusal advised `--skip-other-tables`, which `catalog add` lacked.

**Cause.** The message is shared with `ingest`.

**Fix.** `catalog add` has the option, and then takes the first table that has positions.

**Test.** `CatalogsEndToEndTest.eachRefusalOfATableNamesAWayInThatWorks`.
