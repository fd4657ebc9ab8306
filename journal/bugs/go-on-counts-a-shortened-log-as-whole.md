# go-on-counts-a-shortened-log-as-whole

**Found by** an independent test of [the fix for an unreadable log](go-on-passes-over-an-unreadable-log.md). After a power cut, reads failed on both voters that held the last two exposures. The operator moved one voter's file away, as advised, and `go-on` then gave up the exposures, which the other still held.

**Cause.** A log whose last file is gone reads without a fault. With the stale third voter it made a majority of whole logs, though its own commit bound said that entries were missing.

**Fix.** While a voter's reads fail, the order is also refused if the best log ends below any voter's commit bound. Leaving out each voter that is below its own bound lost: one that is being refilled is harmless once the best log covers that bound.

**What remains.** The bound is written down some time after a commit. A log that an operator has shortened by less than that looks like an old folder, which is the loss that `--accept-loss` accepts.

**Cost.** In that state the operator must mend or move the file on each such voter.

**Test.** `GuardTest.notEvenTheOperatorPassesOverAnUnreadLogThatMayHoldWhatTheOthersLack`.
