# A copy of a backup, made with `rsync`, could not be restored

**Found by** an independent test of backups.

**How it showed.** A copy took a half-written addition. After a restore, the next backup wrote another addition, and was copied too. The folder restored, but its copy gave "shard 0 is missing".

**Cause.** The abandoned addition was renamed, and its name used again. `rsync` deletes nothing, so the copy had the files of both in one folder, where the stale list of shards had the higher number.

**Fix.** An abandoned addition stays, and the next try has a name of its own. Numbering the new files past the old ones lost, since stale pages of rows would mix too. Asking for `--delete` lost, since a copy that deletes also follows an accident.

**Cost.** 4.0 cannot read a folder that has such a second try. A copy that is already mixed needs one run with `--delete`.

**Test.** `BackupWriterTest.aCopyThatNeverDeletesRestoresWhereverAnAdditionWasKilled`. An older test looked for the renamed folder. It now demands that the abandoned one keeps every byte.
