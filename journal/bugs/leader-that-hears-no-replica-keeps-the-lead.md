# A leader that a shard's replicas could not call kept the lead

**Found by** an independent test of partial network faults. A firewall kept the nodes without a vote from calling the leader, which could call them. Exposures were decided, and none was published.

**Cause.** Publishing needs the replicas' heartbeats. The leader saw that they were missing, but took an answer to its ping to mean that they were only late, with no bound on how late.

**Fix.** A replica that answers and does not report counts as alive, so [the stall counts against the leader](../headway.md). Dropping the ping would have been simpler, but a busy replica would then move the lead every 4 s.

**Test.** `HeadwayTest.aLeaderThatAShardsReplicasCannotCallHandsOver`.
