# Votes that had moved into one zone stayed there

**Found by** an independent test of changing voters. It had also arisen by itself in a run of random faults.

**How it showed.** After zone b had been away for `dead-after-seconds` and come back, zone a had two of three votes for good, and its own outage stopped the cluster.

**Cause.** The choice of voters ranked "is a voter now" above "is in an emptier zone".

**Fix.** The order is reversed. A spread that is already even is still a fixed point, and a new cluster's voters are those of 3.0.0, which matters since the guard works them out from the settings.

**Cost.** One more change of voters when a zone returns, or at the upgrade of a cluster that is lopsided.

**Test.** `PlacementTest.aZoneThatReturnsGetsItsVotesAndReplicasBack`.

**The finder's script** waited for the dead zone to lose its vote, which now stays if moving it would give another zone the majority. Our copy differs in three ways.

- It waits for the node to lose its shards, and then requires a vote in each zone for 15 s.
- After the return it requires the same, as well as outliving zone a.
- No vote moves in that case any more, so the old ranking would pass it. A second case has six nodes in four zones. There the dead zone's vote must move, and come back.

This release passes both cases, and so does the control. Release 3.1 fails the first, by moving the vote. A scratch build with the old ranking fails the second.
