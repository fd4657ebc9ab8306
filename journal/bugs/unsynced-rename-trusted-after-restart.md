# A restarted node trusted a name that was never synced

**Found by** a review of the design, and then shown on ext4 without a journal.

**How it showed.** The folder's sync failed while a rotten file was replaced. The node restarted, became reachable, and lost the file in a power cut.

**Cause.** That the name might not be durable was known only in memory. The next process synced the folder, and took that for proof, but the kernel does not write a failed block again.

**Fix.** An empty marker stands beside a file from before its renaming until the sync has succeeded (`UnsureNames`). A marked file is readable but not counted, and is written anew. The register had the same fault with a repaired page, as its new test showed, and rewrites marked pages before it first reports a sync.

Renaming every file away and back at the start needs no marker, but a power cut in the middle could lose names that had been safe.

**Cost.** Two more folder operations for each file, and no more syncs. After a power cut the last few files may be rewritten needlessly. Older releases ignore the markers.

**Test.** `FileFolderTest`, and `RegisterStoreTest.aRepairThatFailedToSyncIsDoneAgainByTheNextProcessBeforeItCountsAsSynced`.
