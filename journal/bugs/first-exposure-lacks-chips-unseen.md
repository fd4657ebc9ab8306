# first-exposure-lacks-chips-unseen

**Found by** reading the check of chips. Without `--chips`, `ingest` saves a survey's first exposure with whichever chip files have come.

**No rule can tell.** Take a camera of two chips with both files there, and one of four whose last two are late. The folder, the options and the empty cluster are the same. The first must be saved, as the manual has always said, and the second refused.

**What lost.** Demanding `--chips` stops every first `ingest e1/` that follows 3.0.0's manual. Coverage lists the chips, but the contract lets a covered chip have no file. A hole in the numbers may be the camera's own.
Exposures of one run are already held to each other's chips, and the watcher assumes `0-199`.

**Fix.** Now that the writer can give a [seal](../seals.md), chip files with no seal, no list and no past are refused.

**Test.** `FilesTest.aSurveysFirstExposureIsNotSavedWithoutItsLastChips`.
