# A consumer of the new group protocol did not survive a restore

**Found by** an independent test of Kafka's consumers, as `consumers/new-protocol-consumer-dies-at-a-restore`.

**How it showed.** Java threw `GroupIdNotFoundException` once and then polled nothing for good. librdkafka read on outside its group, and every commit failed.

**Cause.** No member outlives a restore. Kafka answers a heartbeat or a commit for a group that it lacks, or that has only offsets, with `GROUP_ID_NOT_FOUND`, which clients take as fatal.

**Fix.** Both get `UNKNOWN_MEMBER_ID`, on which they join again.

**Test.** `RestoredGroupsTest.aRunningMemberJoinsAgainAndCommits`.
