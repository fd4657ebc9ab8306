# absent-member-keeps-one-replica

**Found by** two independent tests of [the fix for grown clusters](grown-cluster-keeps-one-replica.md). A cluster grew from one node to three while a stream-only node was down, kept one copy of each shard, and lost exposures with one disk.

**Cause.** The replicas rise to the least number that the members ask for, and one without a report counted as 0.

**Fix.** A member that has been away for 30 s has no say. The wait keeps a rolling restart from raising the number over a node's head.

**Cost.** A node of 3.0.0 that was away meanwhile stops at the higher number, until it is upgraded.

**Test.** `ResizingTest.soDoesOneWithAMemberThatIsAway`.
