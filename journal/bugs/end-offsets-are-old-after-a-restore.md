# After a restore, a new group was told the backup's end

`end-offsets-are-old-after-a-restore`. **Found by** an independent test of Kafka's fixes, before their release.

**How it showed.** A new Java group subscribed, took `endOffsets`, and read from the beginning up to those. They were wrong in 9 of 22 runs, and 3 runs stopped short, one at 7,551 of 20,000 alerts.

**Cause.** Its first poll fetched at a stand-in, and was refused. Until its next fetch, every question for the end got the answer that was meant for its reset.

**Fix.** [There are no stand-ins](../commits-at-a-fork.md#why-the-stand-ins-lost). Such a group is told the beginning, so no fetch of it is refused.

**Cost.** For up to 90 days after a fork, a new group under `latest` reads the whole topic.

**Test.** `RestoredGroupsTest.aNewMemberIsToldTheTrueEndsAfterEveryPoll`.
