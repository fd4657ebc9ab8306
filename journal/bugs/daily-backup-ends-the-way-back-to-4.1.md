# The first backup after an upgrade ended the way back

`daily-backup-ends-the-way-back-to-4.1`. **Found by** an independent test of the operator's tools.

**How it showed.** The manual's daily `backup` exited 0 after the upgrade, and 4.1 could no longer restore that folder.

**Cause.** It replaced `contents`, which is the only file of a restore that a later backup changes.

**Fix.** A `contents` in an earlier format stays, and the new one is written beside it under the old one's checksum (`ContentsFile`). Readers follow that chain. The earlier release [can no longer write there](earlier-release-replaces-a-later-backup.md).
A backup now has format 8, so the same holds for 5.0.0, which would restore a newer one without its commits and with other offsets.

| option that lost | why |
| --- | --- |
| Refuse, and ask for a new folder | The daily job would fail from the upgrade on, just when a backup matters most |
| Keep a copy of the old file | The earlier release still refuses the folder, until somebody knows to copy that back |
| A fixed name for the new file | It would outrank a backup that the earlier release takes after going back |

**Cost.** An earlier release restores its own last backup from such a folder, and does not say that there is a newer one. A folder that 5.0.0 has already converted stays converted.

**Test.** `BackupWriterTest.anEarlierReleaseKeepsEveryFileOfItsBackupAndWhatItWritesLaterIsTheNewest`.
