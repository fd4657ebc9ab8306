# old-chip-with-a-receipt-is-not-compared

**Open.** **Found by** the author of [chips over HTTP](../chips.md). A chip that is sent again with other rows must be a 409. Once the exposure's file is gone, as after a restore or past `log-slack-mib`, it is a 200 if it has the exposure's receipt.
Nothing is saved, and no alert changes. But a worker that has reprocessed its chip is told that the new rows are the saved ones.

**Cause.** The register and the receipt have one hash, of the whole exposure. Only the file lets `SavedChips` hash one chip.

| idea | why not |
| --- | --- |
| Give each chip a receipt that also hashes its rows | A receipt names an exposure, and is the same in every answer. A pipeline may keep one for all its workers, or send its chips again in other groups. Such a receipt would still have to be trusted or refused |
| Put that hash in a second field and parameter | It guards only the clients that send it, and keeps the fault for the rest |
| Let no receipt vouch, and gather all the chips | After a restore, workers send what the backup holds too. One dead worker would then stop all the others |
| Keep a hash for each chip in the register | It adds 1.6 KB to every row for 200 chips, and changes the log's format |
| Read the chip's rows back from the shards | It is sure, and the likely fix, but it is a new query that scans old runs |

None was built.

**Test.** `ChipsEndToEndTest.aRepeatWithAReceiptIsComparedOnceItsExposuresFileIsGone`, which is expected to fail.
