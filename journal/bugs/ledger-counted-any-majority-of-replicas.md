# The ledger let any majority of a shard's replicas hold its last copies

**Found by** a reading of the code. We know of no loss by it. It is what was left of [an earlier bug](two-of-five-disks-lose-exposures.md).

**Cause.** The manual says that data is lost only with a majority of the voters or all of a shard's replicas. `Custody` took two replicas of three, among five voters too, both to raise the watermark and to drop a replica. The stricter rule was the leader's, judged on reports that may be void by the time that the entry is applied: a receipt that a `Rejoin` had cancelled left a mere majority, and the entry still took effect.

**Fix.** `TileQuorum` is the one rule, for the leader's proposal and for the ledger's count. The entry names the nodes that are given up for dead, which the ledger cannot know. Below feature level 2 an entry is applied as before.

**Tests.** `CustodyTest.fromLevel2TwoReplicasOfThreeWillNotDoAmongFiveVoters`. In the simulation `TileAudit` opens the disks at each such entry. We first thought that no seed gives a node up while the disks are full; seed 151 does.
