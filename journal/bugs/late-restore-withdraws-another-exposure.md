# A machine that was restored late withdrew another exposure, or stopped

**Found by** an independent test of the operator's tools. No release had it.

**How it showed.** A mirror's backup ended at exposure 3, and held the withdrawal of 5. Three of four machines were restored, and a new exposure took the id 5. When the fourth was restored from the same backup, the new 5 became withdrawn. If the log still had that row, the node stopped instead, and advised the restore that it had just had.

**Cause.** At its first start a node gave the cluster all of its backup's orders. The ledger has no rows below its base, and trusts that a withdrawal there follows a look-up. This caller made none. Above the base the ledger refused, as it did for an exposure that was not back yet.

**Fix.** `LoadedOrders` looks up each withdrawn exposure past the backup's end, and leaves out those that were replaced or passed over. It looks again after a refusal. The leader holds a withdrawal below the base against the stored row too, since the asker may have been paused after its look-up. From feature level 3 on, a ledger that has had a loss takes the withdrawal of an exposure that is not back. That waits, and counts its id as lost, as it would have in the founder's backup.

**Options that lost.** Handing on no withdrawal past the backup's end would lose one that only this machine has. Keeping the node waiting until the exposure is back could keep it out for ever.

**Cost.** One quorum read for each such withdrawal, once.

**Test.** `UnlikeLoadsEndToEndTest.aWithdrawalIsHandedOnOnlyIfItsExposureIsBackOrMayYetBe`.
