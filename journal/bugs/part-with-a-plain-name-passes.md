# part-with-a-plain-name-passes

**Found by** a reading of [the judge of wholeness](../wholeness.md). A sealed `alpha_7.csv` with some of the chips was saved as the exposure if `beta_7.csv` was not yet the next entry.
So were a folder that was sealed with only `alpha.csv`, `ingest north/e7.csv`, a `north7.csv` with no `chip` column, a part with nine tenths of the chips, and half a camera's table of several exposures.

**Cause.** Such a file has the name, the seal and the rows of a whole cloudy `dia_7.csv` or `e7/sources.csv`, and a list of plain names counted as evidence.

**Fix,** as a second reader proposed. No name is evidence, and no share of the chips is too small to be a part. `PrecedentSearch` reads back through the sent entries while the head of the queue waits, so an upgraded watcher finds a clear exposure that its log does not tell of.
Without `--chips`, a lone table waits if it had siblings in an earlier exposure.

**Cost.** Under `--chips LIST`, whole files that have no coverage of their own wait until one has had rows on every listed chip, which one with no `chip` column never has. `--chips any` ends that.
A folder that mixes such files with chips that are sealed one by one has no such option: the files need a `chip` column, or the folders a seal.

**Second fix.** A further reader found that the loss went on. `alpha_2.csv` sorts before the late `beta_1.csv`, so every first half was saved, and `alpha_1.csv` went even with `beta_1.csv` in the folder, unless that was the next entry.
The watcher now reads the entries whose names have the same numbers. A late part holds the whole queue, with a message that says what was lost, and its layout goes into the log, so later halves wait after it is given up too.

**What has no fix.** Without `--chips`, a survey's first sealed half is [just the whole file of a smaller camera](../wholeness.md#what-a-seal-has-to-mean). Under a list, a half with the whole camera's coverage named for it is just a cloudy whole file.
That reader tried both refusals. To demand `--chips` breaks the contract's rule that a sealed entry is sent. To drop the coverage as a ground stops the guide's own command on a cloudy first night, which `wholeFilesGoUnattendedThroughClouds` forbids for files that differ from these only in a word of their names.

**Tests.** `WholenessTest.aSealedHalfOfTheCameraWaits`, `aFileThatStatesNoChipIsHeldToTheList`, `aClearExposureIsFoundFarBackWithALogOfRelease4OrNone` and those beside them. The inputs of the two expected failures now begin `CutFilesTest.aLateHalfHoldsTheQueueAndNoLaterHalfGoesAlone`.

Tests that asserted the old rule now assert the wait, and that the file goes with `any`, with no list or after a clear one: four in `FilesTest`, two in `WatcherTest`, one in `SealTest` and two in `WholenessTest`.
The whole files of `SealingPipeline`, `WatcherModelTest`, `OldListingTest`, `ResendingTest` and three tests of `WatchEndToEndTest` gained a `chip` column, with the same seeds and steps. The others of that class list only chip 0.
