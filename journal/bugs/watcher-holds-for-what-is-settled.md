# watcher-holds-for-what-is-settled

**Found by** a reading of the watcher. Each of these held the queue without need, and lost nothing.

- With no log, the watcher read all sealed chips to learn which exposure an entry is, so a late chip that was sealed and unreadable stopped it. It now also tries the chip that was sealed first, alone, and takes the list of chips from the cluster.
- A node of release 3 refuses `missingChips`, but the choice was already in the log, so the entry waited for the upgrade even after its chip had come. That refusal shows that no node can have saved it so, and the choice is now taken back.
- A pipeline that seals all its outputs leaves `e7.log.done`, which was taken to announce an exposure that never came. A seal that lists no table is now ignored with its file.
- A table of many exposures counted as lost only if its first was, and so needed a seal to be sent again.
- A lost exposure that a person had sent with `--jump` failed that check again, and was reported as changed, with the advice to delete the log. It is now compared without the check, and goes with `jump` if it has a receipt.

**Tests.** `ChipDeadlineTest.aLateChipThatCannotBeReadHoldsNothingUpOnceTheLogIsLost` and `aClusterThatCannotGoWithoutAChipTakesItWhenItComes`, and `SealTest.theSealOfALogHoldsNothingUpButThatOfAPackedTableDoes`, `theLogVouchesForATableOfWhichOnlyTheLastExposureIsLost` and `aLostExposureThatWasLetInWithAJumpIsSentAgainWithNone`.
