# second-load-replaces-the-first

**Found by** an independent test of recovery. A second `load`, or one after `restore`, deleted the first and exited 0.

**Cause.** A finished load was let through so that the same command could be run again. Nothing checked that it was the same.

**Fix.** `Preload.requireNoOther` compares the histories' digests. A restore knows its own at once. A load knows it only at the end, and then takes its mark away again, so the node is as it was. The old shards are moved aside in one step, where they were deleted file by file.

Adding to a finished load would be a feature. Refusing every second run would have left a load that was killed between two nodes' commits with no way on.

**Cost.** A second load is refused only after it has done its work.

**Test.** `FolderStatesTest.aLoadThatHasFinishedGivesWayOnlyToTheSameExposures`.
