# A loaded export lost its missing chips

`loaded-export-loses-missing-chips`. **Found by** a comparison of the manual with its promises.

**How it showed.** After `export` and `load files`, `/v1/exposures` called an exposure whole that had been saved without some chips.

**Cause.** No table of an export has a trace of a chip that never came.

**Fix.** The export lists them in `missing-chips.json`, and `load files` and `ingest` read that for any table below it (`ExportedGaps`). A row without corners in the table `coverage` lost, since its readers take every row for a chip that gave limits.

**What stays.** An export of 5.0.0 has no such list, so export again.

**Test.** `ArchiveEndToEndTest.aClusterLoadedNodeByNodeGoesOnAsIfItHadIngestedAndItsExportLoadsAgain`, whose last exposure now lacks two chips.
