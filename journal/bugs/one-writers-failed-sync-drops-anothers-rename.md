# One writer's failed sync lost another's file

**Found by** a review of the design, and then shown on ext4 without a journal.

**How it showed.** Two uploads renamed their files. The second one's sync of the folder failed, the first one's then succeeded, and it got a 201. A power cut took its file.

**Cause.** Up to eight writers share the folder, and the kernel reports an error to only one. The simulation has one thread, and could not see it.

**Fix.** A write fails if any sync of the folder has failed between its renaming and the end of its own. It waits for the syncs that are still running then, since the one that was told may not have said so yet.
A lock around renaming and syncing is simpler, but would put every upload on a slow disk behind all the others' syncs.

**Cost.** A write may wait for one more sync that is already under way.

**Test.** `FileFolderTest.aWriteFailsIfAnothersSyncOfTheFolderFailsAfterItsRenaming`.
