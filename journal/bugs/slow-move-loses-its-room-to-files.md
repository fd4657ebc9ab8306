# A move can lose its room to exposure files, and then waits for an operator

**Found by** an independent test of full disks. We have shown it in the simulation only.

**How it shows.** One node of four is dead, and its shards have begun to move. Uploads then fill the disks before the copies end. The copies stop at the reserve, and the files that took their room are never deleted. Nothing is lost, and the moves end once there is room.

**Cause.** A moving shard has four replicas in the map. On short disks files go once most replicas have synced them, which is then three, and only two can.

**Fix.** Calling the move off made moves flap when we tried it. Instead a move whose copies no longer fit counts as waiting for room, like one that has not begun, and the dead node is then given up in the same way. The ledger counts such a shard's earlier replicas without the newcomers, which leaves exactly the copies that it would have asked for before the move. That is a new rule for every voter, so it holds from feature level 2.

**Tests.** `ResizingTest.filesThatHaveTakenTheRoomOfAMoveUnderWayAreDeleted`, and `CustodyTest.theNewcomerForANodeThatIsGivenUpHoldsNoFilesBack`.
