# watcher-blind-to-a-reused-inode

**Found by** an independent test of senders. After the inbox was made anew, the folder that got the old one's inode was never read.

**Cause.** A map of every inode ever seen served to find loops, and never forgot one.

**Fix.** A folder is a loop only if it is now the same file as one above it. The map is gone.

**Cost.** None.

**Test.** `ManifestIndexTest.aWholeLookFindsWhatANewWatcherWould`, which moves the old inbox into the new one, and so needs no luck with inodes.
