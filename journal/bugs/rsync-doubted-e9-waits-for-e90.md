# rsync-doubted-e9-waits-for-e90

**Found by** an independent test of the watcher. A doubted `e9` waited while `e10` to `e29` came.

**Cause.** Only a subfolder that sorts later as text showed that rsync had been through it.

The fix below [saved a stale chip](rsync-stopped-once-saves-a-stale-chip.md), and was undone. A run that ended and one that was stopped just before `e9` leave
[the same files and times](../copied-markers.md), so no rule can free the one and hold the other. The watcher names the `touch` that ends the wait. Padded numbers or the guide's loop avoid it.

**The fix that was undone.** It also went once two later runs had each filled a subfolder with no other unfinished, and neither had touched it.

**What lost.** Counting later markers or subfolders: runs that are each stopped within a backlog bring those, and never reach `e9`.

**The rest.** If the pipeline had always begun the next subfolder, no run was seen to end. Where that subfolder had some files, each run did end there, but the next erased the sign,
so the watcher remembered it. Where it was empty, it looked like work left undone. It was excused if all its files were written after that run, and came with a later one.
The first alone would trust the sender's clock, and the second alone would pass runs that are each stopped one subfolder short.

The test of this first passed only now and then. `stat` showed why: rsync gives a folder its time back only if the two differ in whole seconds, and the test copied each folder just after writing it. It now dates them back. In real use such a run is not counted, and a later one is.

**Fix.** A [sealed](../seals.md) subfolder goes once its files are there, in any order.

**Test.** `RsyncTest.withSealsNoRunsOfRsyncGetAnExposureSavedShortOrWrong`.
