# rsync-deletes-the-receipts

**Fixed.** **Found by** a reading of the senders' code. The watcher's log lies in its folder, so `rsync --delete` removes it. The watcher reads its log again at each fork, so even one that kept running then had no receipts, and lost exposures waited for `reopen` and could get other bytes.

**Cause.** The only copy lay in a folder that belongs to the pipeline.

**Fix.** The watcher writes each line to a spare in the state folder too, and puts the log back from it (`SpareLog`). Moving the log would have broken whatever reads or copies it. Using the spare only while the survey awaits its reopening would have left a lone node, and `restore --reopen`, unguarded.

**Cost.** One more sync for each exposure. Nothing tells an operator's deletion from rsync's, so to give receipts up one must now delete both files, which the refusal names. An account without a home, or a log named by `--sent-log`, has no spare.

**Tests.** `ResendingTest.receiptsOutliveWhateverClearsTheFolder` and `aSpareThatCannotBeWrittenStopsNothing`. Two tests of `WatchEndToEndTest` delete the log to have none. They now restart the watcher with `--sent-log`, so that they still have none.
