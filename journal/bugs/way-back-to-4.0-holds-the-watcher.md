# After going back to 4.0, the watcher advised giving up an exposure

**Found by** an independent test of the operator's tools. No release had it.

**How it showed.** A backup of 4.0 was restored with 4.0, after 4.1 had saved three more exposures. The cluster refused their receipts with a 400, and the watcher advised `.skip`.

**Cause.** Receipts of 4.1 have a checksum, which 4.0 cannot parse. The watcher took every 400 for a fault of the entry, and the manual named no step.

**Fix.** The message says that the exposure is sound, and names the cause. The manual has a command that rewrites the log's receipts as 4.0 would have given them.

**Options that lost.** Falling back to the old text would be code only for an old program, and would pass the very damage that the checksum is there to catch. Deleting the log gives up the check that the alerts are the same.

**Cost.** One more step on the way back. 4.0 is not told that an exposure had been in doubt.

**Test.** `SenderTest.aReceiptThatTheClusterCannotReadIsNoFaultOfTheExposure`. The finder's script lacks the new step, so it still fails. A copy that runs the manual's command before it starts the watcher passes.
