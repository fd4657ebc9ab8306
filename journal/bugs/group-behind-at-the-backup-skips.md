# group-behind-at-the-backup-skips

**Found by** an independent test of [commits at a fork](../commits-at-a-fork.md), before their release. A slow librdkafka consumer had committed one partition of eight at the backup. After the restore it got about 2,200 of 2,400 alerts.

**Cause.** A group with no commit for a partition was taken to have begun after the copy. One that had begun earlier, and was behind, is owed alerts from before it.

**Fix.** The copy, and the doubt that it begins, have a hash of the id of every group that the coordinator stored, with or without a commit. Such a group starts at the beginning wherever it has no commit. A go-on takes the hashes from the log.

**Not chosen.** Storing the exposure at which each group began would repeat less, but needs an entry for each group that a coordinator of 5.0.0 must never meet. A stand-in for each assigned partition would let a stranger's assignments swell the copy.

**Cost.** Up to nine bytes for each group. For [some time](forgotten-group-still-skips.md) after a fork, such a group under `latest` gets all of a partition that it has never committed, even if it joined just before the copy.

**Test.** `RestoredGroupsTest.aGroupThatWasBehindWithNoCommitAtTheCopyGetsItsBacklog`, and `CommitCopyTest` for mirrors and a second restore.

**Since then** [the stand-ins have gone](../commits-at-a-fork.md#why-the-stand-ins-lost), and every such group starts at the beginning. So the hashes have gone too, with their test in `CommitCopyTest`.
