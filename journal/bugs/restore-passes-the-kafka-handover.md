# A restore upgraded a survey with an embedded broker, and consumers skipped alerts

**Found by** reading the output of the script of [release-1-topic-refused-after-restore](release-1-topic-refused-after-restore.md): the restored cluster started without asking for `kafka-handover`.

**How it showed.** Release 4.1 published two exposures to its embedded broker, and took a backup. A consumer had read the first, and kept its own offsets. This release restored the backup, and answered on the broker's port. The consumer went on, and never got 71 of 6,000 alerts. With `kafka-handover=1` it got all.

**Cause.** Under `kafka=embedded` only a data folder's label showed that an earlier release had published, and a restore begins with an empty folder. So `alerts` began at offset 0, with its objects divided in another way. A survey with brokers of its own was always refused.

**Fix.** `restore` asks the same question of the backup, which is an earlier release's if it has no timeline. Looking for the old broker's folder lost, because a disaster takes that too.

By the code, `promote` had the same gap, though no consumer was run through it. It now asks the mirror's folder.

**Test.** `FolderStatesTest.anEarlierReleasesBackupIsRestoredBehindEmbeddedKafkaOnlyWithAHandover` and `PromotionStepsTest.itTakesTheOldBrokersPortOnlyWithAHandover`. `KafkaUpgradeEndToEndTest` shows where an old offset then resumes.
