# Two replicas of a shard were put into one zone

**Found by** an independent test of the store, with five nodes in three zones and `replicas=2`.

**How it showed.** One zone's outage stopped all alerts, and the loss of its disks lost a shard.

**Cause.** Placement pinned a shard to every pair of voters, so that the log has its majority whenever the tiles have theirs. Five voters in three zones have two pairs within a zone. A test even asserted those two exceptions.

**Fix.** They were never needed: any three of those five voters include a pair from different zones. A pin now leaves out a voter that would cost the shard a zone. The other pins keep their shards, so a cluster without zones moves nothing.
One that has the fault moves a shard or two as soon as a node of this release leads.

**Cost.** If one of three zones has three of the five voters, as with five nodes of which three share it, the log stops with that zone though every shard keeps two replicas.

**Test.** `PlacementTest.everyShardIsInAsManyZonesAsItCanBe`, over all small clusters.
