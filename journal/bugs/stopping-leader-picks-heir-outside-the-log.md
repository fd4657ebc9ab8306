# A stopping leader chose an heir that was out of the log

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** With the lowest-numbered follower's disk full, a planned stop of the leader paused uploads for up to 4 s, and not for half of one.

**Cause.** The heir came from the status that a node keeps for when it has no leader. There "reachable" means only "heard from".

**Fix.** The leader's own reports choose it: a voter whose log waits for nothing, and if possible one that is failing at no duty.

**Cost.** None.

**Test.** `GivingWayTest.aStoppingLeaderPassesOverAVoterThatIsOutOfTheLog`.
