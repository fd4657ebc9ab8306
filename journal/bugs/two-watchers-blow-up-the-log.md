# two-watchers-blow-up-the-log

**Found by** an independent test of [resends](../resend-by-receipt.md). Two watchers shared a log but not its spare. After one removal of the log, it reached 114 MB in 19 exposures. No release had this bug.

**Cause.** A spare that was no prefix of the log was put before it whole. The other spare was then no prefix, and so on for ever.

**Fix.** The two are joined by batches, each taken once. A log that has all of a spare's batches is left alone.

**Cost.** Both files are read whole when they differ.

**Test.** `ResendingTest.sendersWithASpareEachKeepEveryBatchOfTheirSharedLogOnce`.
