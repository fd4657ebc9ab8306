# An absent third zone cut three voters to two

**Found by** an independent test of [the cap on a zone's votes](one-zone-gets-most-votes.md), which caused it.

**How it showed.** Nodes in a, a and b ran, and a member in c was away without a vote. A sound node of a lost its vote, and one kill then stopped ingest, where 4.0.0 went on. Neither `go-on` nor `remove-node` could mend it.

**Cause.** The cap took any set of voters without a zone's majority, down to one of a and one of b.

**Fix.** It stops at three. Below that, the cluster is treated as what it then is, one of two zones, and `status` says that the loss of a could lose exposures.
Naming the absent node and waiting for it lost: where a dead voter is being replaced, that also leaves two who must both run.

**That fell short,** as the next independent test showed. In the same way a, a, a, b, b became four voters, and no longer survived the loss of b. A zone whose nodes are all given up, and which has no vote, now changes nothing.

**Cost.** Such a cluster has the safety of two zones until a node of the third runs. Deaths alone never bring that about, since a zone's last voter keeps its vote.

**Test.** `PlacementTest.noDeathAdditionRemovalOrRaiseGivesOneOfThreeZonesMostVotes` now demands three voters. It demands the spread only where three zones have a vote or a running node, since the two demands contradict each other elsewhere.
