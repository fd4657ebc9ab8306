# emptied-node-refuses-all-streams

**Found by** an independent test of the operator's commands. A node that had lost its last shard and its vote while exposures came refused every stream as "fallen behind", for good.

**Cause.** Such a node stops following the register. Its old replicas still tried to append, waited for the register, failed, and tried again at once. A replica is deleted only at rest, so they stayed, and `NodeLag` saw only replicas that lag.

**Fix.** Once a quorum read says that a shard has moved away, its replica is marked as leaving and appends no more. The next sweep deletes it. A map that gives the shard back clears the mark.

**Rejected.** Following the register while any shard is on disk would copy rows only to delete them. Ignoring unassigned replicas in `NodeLag` would have left their files on the disk.

**Test.** `ResizingTest.aNodeThatLosesItsLastShardWhileExposuresComeDeletesThemAndStillStreams`.
