# A move can lose its room to exposure files, and then waits for an operator

**Open. Found by** an independent test of full disks. We have shown it in the simulation only.

**How it shows.** One node of four is dead, and its shards have begun to move. Uploads then fill the disks before the copies end. The copies stop at the reserve, and the files that took their room are never deleted. Nothing is lost, and the moves end once there is room.

**Cause.** A moving shard has four replicas in the map. On short disks files go once most replicas have synced them, which is then three, and only two can.

**Why it stays.** Calling the move off makes it two of three again. An earlier try at that made moves flap. Not counting the newcomer would change a rule that every voter applies to the log, and that the safety of the files rests on.

**Tests.** `ResizingTest.filesThatHaveTakenTheRoomOfAMoveUnderWayAreDeleted` is expected to fail. `aMoveThatHasLostItsRoomEndsOnceThereIsSome` shows the way out.
