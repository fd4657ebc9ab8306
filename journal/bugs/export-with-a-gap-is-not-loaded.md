# The manual's command refused a survey's own export

`export-with-a-gap-is-not-loaded`. **Found by** an independent test of the operator's tools.

**How it showed.** An id was skipped just after an exposure without detections. `load files` refused the export, since exposure 5 "would overtake exposure 4".

**Cause.** A gap passed only between two exposures that share a table, and an empty exposure has a table of its own.

**Fix.** A gap between two exposures of an export is meant.

**Test.** `ArchiveEndToEndTest.aClusterLoadedNodeByNodeGoesOnAsIfItHadIngestedAndItsExportLoadsAgain`, which now skips an id there.
