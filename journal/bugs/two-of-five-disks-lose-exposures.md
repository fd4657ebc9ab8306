# Two lost disks of five lost exposures

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** One of five voters had under 1 GiB free, and another was stopped. Two more then lost their disks. Three acknowledged exposures were gone from 28 shards, with three disks sound.

**Cause.** Once any voter was short of space, the delete watermark passed on two of a shard's three replicas, and every voter deleted the files. On three nodes, two replicas are a majority of the voters, so their loss is one that no promise covers.
On five they are not. The model that checked these rules assumed that two replicas of a shard are never damaged at once, which is less than the promises say.

**Fix.** The watermark passes a shard only if all its replicas have synced, or those that have are also a majority of the voters. At first the rule was only in what the leader proposed, and [is now the ledger's](ledger-counted-any-majority-of-replicas.md).
A node that reports and never syncs would now hold the watermark for ever, so [that](node-with-dead-disk-is-never-replaced.md) had to be fixed with it.

**Cost.** With a node away, a cluster of four or more keeps its files until the node is back or replaced, and refuses uploads if that fills its disks to the reserve. `status` says so. Shards that 3.0.0 has already lost in this way need a backup.

**Test.** `LastCopiesTest.aShortDiskAndAnAbsentNodeLeaveExposuresSafeFromTheLossOfTwoDisksOfFive`.
