# The backup of 5.0.0 replaced a later one in its folder

`earlier-release-replaces-a-later-backup`. **Found by** an independent test of backups. It came with [the fix that keeps the way back](daily-backup-ends-the-way-back-to-4.1.md), so no release had it.

**How it showed.** 5.0.0 backed up one exposure, and 5.1 added two. The survey went back to 5.0.0, whose daily backup into that folder exited 0. The folder then restored one exposure, though it had the only copy of the other two.

**Cause.** An earlier release reads only its own `contents`, and replaces that. The later one is found by the checksum of the file that was replaced.

**Fix.** Releases 4 and 5.0 lock the file `lock` before they write, and never look at it to restore. It now becomes a folder, which holds this release's lock. So their `backup` fails before it changes anything, and their `restore` works as before.

| option that lost | why |
| --- | --- |
| Give `contents` the new format | It ends the way back |
| Keep the later backup under a fixed name | The folder would hold two histories, and the earlier release would put its own tries in place of the later one's additions |
| Make files read-only | Root ignores that, and so does a rename |

**Cost.** The earlier release says only `lock: Is a directory`. The name of the file within says why.

**Test.** `BackupWriterTest.anEarlierReleaseCannotLockAFolderThatHasBeenAddedTo`.
