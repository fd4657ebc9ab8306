# late-sealed-parts-dropped

**Found by** an independent reading of the journal and of the promises. Coverage with a seal of its own was lost for good if it came after a survey's first entry, or after an entry whose predecessor's seal had listed its coverage. Release 3.1 waited in both cases.

**Cause.** An entry's seal was taken to say that there is no coverage, though that may be another writer's.

**Fix.** No seal shortens the wait. An entry waits if the last exposure had coverage, and for 30 s if it is the survey's first, or the first after a start and one of the last ten had some.
`ingest` refuses an exposure whose sealed coverage lies beside it and is not given. A writer that seals twice no longer has its first chips saved alone [under `--chips`](seal-omits-crashed-chip.md).

**Cost.** With neither `--coverage` nor `--no-coverage`, a survey's first exposure waits 30 s, and one without coverage among others needs its `.missing` file.

**Tests.** `WholenessTest.aSurveysFirstSealedEntryWaitsForALateCoverage`, `FilesTest.aSealedCoverageThatLiesBesideItsExposureMustBeGivenToo`. `SealTest.aCoverageBesideItsEntryNeedsASealOrALine` and `CoverageFilesTest` asserted that a sealed entry does not wait, and now assert that it does.

## An exposure with no number

An earlier exposure of which no file had come was overtaken if the entries had neither ids nor a counter, and was then refused. A seal that names its predecessor would end that, but the seal's form is public and has no place for one.

**Fix,** as a second reader proposed. Such an entry waits unless `--gaps` is given. A number that stays the same while the time of day moves, as in `_v2`, is no counter, nor is one that falls within a date and does not start again. A padded one such as `exp_00001230` now is.

**Cost.** Pipelines that name files only by their times need that option. Numbers still cannot show what comes before a survey's first entry, or before the first of a night whose numbers start again.

**Test.** `WholenessTest.anEntryThatNoNumberOrdersGoesOnlyWhereGapsAreAllowed`. `ResendingTest.theyGoInTheOrderThatTheyWereSavedIn` now gives `--gaps` where it has no ids.
