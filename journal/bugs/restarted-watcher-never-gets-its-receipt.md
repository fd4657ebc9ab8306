# restarted-watcher-never-gets-its-receipt

**Found by** an independent test of the operator's tools. One of two watchers was killed while its chips waited, and the other's completed the exposure. After a restore that exposure did not come back, since the first had no receipt and was told to wait for `reopen`.

**Cause.** A watcher sent a saved exposure again, for its receipt, only if it had all of the chips.

**Fix.** It sends whatever part it has, be that chips or only a coverage, unless its log has that exposure. So such chips are now also compared with what was saved.

**Cost.** One request for each such exposure.

**Test.** `ChipManifestsEndToEndTest.aWatcherThatMissedItsReceiptGetsItAtItsNextStart`.

**Beside it,** `watcher-back-after-the-restore-has-no-receipt`, from a test of this fix: one that is still down at the loss has nobody to ask. Until `reopen`, chips without a receipt now join those of the same exposure that wait with one, and are saved only if all add up to it. They are read under today's units alone. `chipsWithoutAReceiptJoinThoseThatHaveItBeforeTheSurveyIsReopened` shows it.
