# dead-node-on-short-disks-deadlocks

**Found by** an independent test of two fixes, which together caused it. With one of five nodes dead and the disks at their reserve, `remove-node` never ended, and uploads got 503.

**Cause.** [The files stay](two-of-five-disks-lose-exposures.md) until the dead node's shards have moved, and [a shard moves](shard-moves-fill-the-disks.md) only to a disk with room.

**Fix.** Once a node has been removed or given up for dead, and a shard of its waits for room, the watermark no longer waits for its replicas. The others must all have synced, and be most of the shard's.

**On the real programs** the files now go, uploads go on, and the shards move as far as there is room. In one run half of them waited, since each disk of 130 MiB had less free than twice the reserve and a shard, which is the rule for moves. In a later run all moved.
Only the leader's log said why. Now `problems` names the nodes that lack room, and `remove-node` prints it.

**Cost.** Until the moves end, what is deleted has two copies. Losing both is then the loss of all of that shard's replicas.

**Tests.** `ResizingTest.aDeadNodeIsRemovedThoughItsFilesHaveTakenTheRoomForItsShards` and `shardsThatWaitForRoomAreAProblemUntilThereIsSome`.
