# A promotion accepts a damaged page of the register

**Found by** reading the change that made `promote` use [totals beside the pages](../promotion.md#totals-beside-the-pages). The new cluster has one node, so nothing can mend that page, and replays of its exposures stall.

**Cause.** The pages' heads had been checked only because they were read. Their coverage, which is most of their bytes, had never been checked.

**Fix.** Before it changes anything, `promote` checks every byte of every page, in parallel and without decoding a row. The refusal names the file, since any copy of the survey has the same one.

**Test.** `PromotionStepsTest.aFlippedBitAnywhereInAPageIsNamedAndAWholeCopyOfThatFileMendsIt`.
