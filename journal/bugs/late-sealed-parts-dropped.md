# late-sealed-parts-dropped

**Found by** an independent reading of the journal and of the promises. Coverage with a seal of its own was lost for good if it came after a survey's first entry, or after an entry whose predecessor's seal had listed its coverage. Release 3.1 waited in both cases.

**Cause.** An entry's seal was taken to say that there is no coverage, though that may be another writer's.

**Fix.** No seal shortens the wait. An entry waits if the last exposure had coverage, and for 30 s if it is the survey's first, or the first after a start and one of the last ten had some.
`ingest` refuses an exposure whose sealed coverage lies beside it and is not given. A writer that seals twice no longer has its first chips saved alone [under `--chips`](seal-omits-crashed-chip.md).

**Cost.** With neither `--coverage` nor `--no-coverage`, a survey's first exposure waits 30 s, and one without coverage among others needs its `.missing` file.

**What stays.** An earlier exposure of which no file has come is overtaken if no number shows the gap. A seal that names its predecessor would end that, but the seal's form is public and has no place for one.

**Tests.** `WholenessTest.aSurveysFirstSealedEntryWaitsForALateCoverage`, `FilesTest.aSealedCoverageThatLiesBesideItsExposureMustBeGivenToo`. `SealTest.aCoverageBesideItsEntryNeedsASealOrALine` and `CoverageFilesTest` asserted that a sealed entry does not wait, and now assert that it does.

**A second reader** found a refusal for the exposure with no counter, so that stays open: hold entries with neither an id nor a counter unless `--gaps` is given. Pipelines that name files by their times would need that option. It is not built.
