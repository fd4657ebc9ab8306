# Votes that had moved into one zone stayed there

**Found by** an independent test of changing voters. It had also arisen by itself in a run of random faults.

**How it showed.** After zone b had been away for `dead-after-seconds` and come back, zone a had two of three votes for good, and its own outage stopped the cluster.

**Cause.** The choice of voters ranked "is a voter now" above "is in an emptier zone".

**Fix.** The order is reversed. A spread that is already even is still a fixed point, and a new cluster's voters are those of 3.0.0, which matters since the guard works them out from the settings.

**Cost.** One more change of voters when a zone returns, or at the upgrade of a cluster that is lopsided.

**Test.** `PlacementTest.aZoneThatReturnsGetsItsVotesAndReplicasBack`.
