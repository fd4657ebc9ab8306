# restore-from-read-only-image-fails

**Found by** an independent test of `restore`, with a backup on squashfs.

**Cause.** Opening a shard syncs its folder, since a node may have crashed between a rename and its sync. squashfs refuses that call.

**Fix.** `Backup` reads through `ReadOnlyDisk`, which syncs nothing and refuses every change. That also makes sure that reading a backup leaves it as it is.

**Test.** `FolderStatesTest.aBackupIsRestoredFromAReadOnlyImage`, in which every sync and write under the backup fails.
