# old-chip-with-a-receipt-is-not-compared

**Found by** the author of [chips over HTTP](../chips.md). A chip that is sent again with other rows must be a 409. Once the exposure's file is gone, as after a restore or past `log-slack-mib`, it was a 200 if it had the exposure's receipt.
Nothing was saved, and no alert changed. But a worker that had reprocessed its chip was told that the new rows were the saved ones.

**Cause.** The register and the receipt have one hash, of the whole exposure. Only the file let `SavedChips` hash one chip.

| idea | why not |
| --- | --- |
| Give each chip a receipt that also hashes its rows | A receipt names an exposure, and is the same in every answer. A pipeline may keep one for all its workers, or send its chips again in other groups. Such a receipt would still have to be trusted or refused |
| Put that hash in a second field and parameter | It guards only the clients that send it, and keeps the fault for the rest |
| Let no receipt vouch, and gather all the chips | After a restore, workers send what the backup holds too. One dead worker would then stop all the others |
| Keep a hash for each chip in the register | It adds 1.6 KB to every row for 200 chips, and changes the log's format |

**Fix.** `StoredExposures` reads the exposure back from the shards: each visit names its objects, and one block of each light curve has the rows. The whole is held against the register's hash, so a fault there is a 503 and never a wrong verdict.
The leader keeps the chips' hashes of 64 exposures, so 200 workers cost one reading. Two rules went: a receipt no longer vouches, and chips without one no longer have to come together. The reading of a cold, crowded field has not been timed.

**Tests.** `ExtrasSimulationTest` reads every exposure back after its faults, with coverage and declared columns. `test_after_a_restore_the_kept_receipts_bring_back_the_same_alerts` sends the same and other rows, with and without a receipt.
They replace the expected failure, which knew that the file had gone only by the wrong answer.
