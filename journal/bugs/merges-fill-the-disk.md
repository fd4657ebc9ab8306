# merges-fill-the-disk

**Found by** an independent test of the store. With nothing sent, idle merges took free space from 200 MiB to 1, for good. After a restart the log had no room to start.

**Cause.** A merge asked whether its own inputs fitted into half of the free space, as if it would then free them. But a section frees nothing until every shard has merged its section of that flush file. So 64 small merges each fitted, and the last found no room. `reserve-mib` was not counted either.

**Fix.** In `UpkeepSpace`, the first merge that takes a section answers for all that is in use of that file, until the file is deleted. All such files must fit into half of the room above the reserve.
With little room the shards therefore merge the newest few files, free them, and go on with the next. A round in which anything was merged is followed by another.

**What was rejected on paper.**

- Counting the dead bytes of flush files, with no memory of who made them. A shard that has moved away, or is damaged, leaves dead bytes in every file, so all look begun, and the descent to the reserve is back.
- Remembering begun files for ever. Merges take only the newest levels, so files that one shard began at night could block the later ones that must go first. Idle time now starts afresh.

My first version added to the free space before halving it, which overflowed on the simulated disk of endless size. `NodeFlushModelTest` caught that.

**A disk that is already full** needs room from outside for the log's 32 MiB and the reserve. The half-merged files then count only with what is left of them, so they go first.

**Cost.** With less room than twice a night's flush files, the night's detections are rewritten several times, and merges by night may wait.

**Test.** `StoreCostTest.mergesOfFlushFilesLeaveHalfOfTheRoomAndGiveAllOfItBack`.
