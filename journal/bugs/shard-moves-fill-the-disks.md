# shard-moves-fill-the-disks

**Found by** an independent test of the store. One node of four died, and the copies of its shards took the other three disks to 0 MiB. After a restart no log could start.

**Cause.** Neither the leader that plans a move nor the node that copies looked at free space.

**Fix,** in both places.

- Heartbeats carry each replica's size and the node's spare room. `MoveRoom` lets a move begin only if the shard leaves twice `reserve-mib`, after the copies that the map already asks for. The second reserve is for uploads: a copy that stopped exactly at the first would end them.
- Every copy, also a repair or a move that an earlier release began, fails rather than go below the reserve.

**Cost.** A shard stays one replica short until some disk has room, and `remove-node` waits as long. In a rolling upgrade, a node of 3.0.0 reports no room; see `shards-never-move-to-a-node-of-3.0.0`.

**Tests.** `NodeReportsTest.aDeadNodesShardsMoveOnlyAsFarAsTheDisksHaveRoom` and `StoreCostTest.aCopyStopsAtTheReserve`.
