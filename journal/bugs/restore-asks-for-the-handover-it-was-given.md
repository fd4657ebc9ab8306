# A restore asked for the handover that it was given

`restore-asks-for-the-handover-it-was-given`. **Found by** an independent test of the operator's tools.

**How it showed.** `restore --set kafka-handover=1` into a wiped cluster of 4.1 refused for lack of that setting. Without the setting, and with no data folder, it refused only after it had labelled one.

**Cause.** The folder was opened under the stored settings, before `--set` was applied and before the backup was read.

**Fix.** The folder is opened with the handover that is given, and the backup is asked first whether it needs one.

**Cost.** None.

**Test.** `FolderStatesTest.anEarlierReleasesBackupIsRestoredBehindEmbeddedKafkaOnlyWithAHandover`.
