# rsync-doubted-e9-waits-for-e90

**Found by** an independent test of the watcher. A doubted `e9` waited while `e10` to `e29` came.

**Cause.** Only a subfolder that sorts later as text showed that rsync had been through it.

**Fix.** It also goes once two later runs have each filled a subfolder with no other unfinished, and neither has touched it.

**What lost.** Counting later markers or subfolders: runs that are each stopped within a backlog bring those, and never reach `e9`.

**What remains.** This is no proof. Two runs that are both stopped after their last other file, and before the first byte of the stale one, would pass it; rsync leaves no sign of its end. And if the pipeline has always begun the next subfolder when a run comes, no run is seen to end, and `e9` still waits. Padded numbers or the guide's loop avoid both.

**Test.** `RsyncTest.aDoubtedSubfolderThatSortsLastGoesOnceRunsHaveEndedTheirOtherWork`. `aDoubtedSubfolderGoesThoughThePipelineHasAlwaysBegunTheNext` shows the wait that remains, and is expected to fail.
