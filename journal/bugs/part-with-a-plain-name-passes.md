# part-with-a-plain-name-passes

**Fixed under `--chips`; open without it. Found by** a reading of [the judge of wholeness](../wholeness.md). A sealed `alpha_7.csv` with some of the chips was saved as the exposure if `beta_7.csv` was not yet the next entry.
So were a folder that was sealed with only `alpha.csv`, `ingest north/e7.csv`, a `north7.csv` with no `chip` column, a part with nine tenths of the chips, and half a camera's table of several exposures.

**Cause.** Such a file has the name, the seal and the rows of a whole cloudy `dia_7.csv` or `e7/sources.csv`, and a list of plain names counted as evidence.

**Fix,** as a second reader proposed. No name is evidence, and no share of the chips is too small to be a part. `PrecedentSearch` reads back through the sent entries while the head of the queue waits, so an upgraded watcher finds a clear exposure that its log does not tell of.
Without `--chips`, a lone table waits if it had siblings in an earlier exposure.

**Cost.** Under `--chips LIST`, whole files that have no coverage of their own wait until one has had rows on every listed chip, which one with no `chip` column never has. `--chips any` ends that.
A folder that mixes such files with chips that are sealed one by one has no such option: the files need a `chip` column, or the folders a seal.

**What stays.** Without `--chips`, a survey's first sealed half is saved, and the other half then holds the queue. Nothing tells it from the whole exposure of a smaller camera.
The only refusal is to demand `--chips` for every survey's first entry, while the manual of 4.0 promises that a sealed entry goes with no option.
A part also passes, with false limits, if its writer names a coverage of the whole camera for it. That ground is what lets the guide's command run under clouds.

**Tests.** `WholenessTest.aSealedHalfOfTheCameraWaits`, `aFileThatStatesNoChipIsHeldToTheList`, `aClearExposureIsFoundFarBackWithALogOfRelease4OrNone` and those beside them. `withNoListASurveysFirstSealedHalfWaits` is an expected failure.

Tests that asserted the old rule now assert the wait, and that the file goes with `any`, with no list or after a clear one: four in `FilesTest`, two in `WatcherTest`, one in `SealTest` and two in `WholenessTest`.
The whole files of `SealingPipeline`, `WatcherModelTest`, `OldListingTest`, `ResendingTest` and three tests of `WatchEndToEndTest` gained a `chip` column, with the same seeds and steps. The others of that class list only chip 0.
