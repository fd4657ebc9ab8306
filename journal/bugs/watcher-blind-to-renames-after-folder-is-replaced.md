# The watcher saw no renames in a folder that had been replaced

**Found** by an independent test of the watcher. After `mv inbox last-night; mkdir inbox`, every file waited for a marker.

**Cause.** There are two watches on the folder. The index renewed its own, and `Renames` did not.

**Fix.** `Renames` watches anew when the folder's identity changes, or the kernel says that it has lost events or the folder. The second
covers a new folder that gets the old one's inode.

**What remains.** A rename within 20 ms of the replacement is not seen, and that file waits for its marker.

**Test.** `WatcherTest.renamesIntoAFolderThatWasReplacedAreSeen`.
