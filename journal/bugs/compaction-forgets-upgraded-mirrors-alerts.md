# After a compaction, a refill lacks alerts that an upgraded mirror had sent

**Closed in 5.0.0,** which [neither runs beside a node of 4.0 nor follows one](../oldest-release-served.md), so the scene cannot arise. A topic that suffered it under 4.1 stays as it is. **Found by** an independent test of the upgrade from 4.0.0.

**How it shows.** An upgraded mirror published exposures 3 and 4, and a node of 4.0.0 then 5 to 8. `skytile-positions` was compacted, the node was upgraded, and the brokers went back to exposure 2.
`mag IS NULL` then lacked 78 of its 124 alerts. They lie before its `completeFrom`, so the status is true. Without the compaction, or if the mirror retook the topics first, all came back.

**Cause.** The node finds no position of 4.1, so `TopicPast.inherited` concludes that only earlier releases ran the filter. All is then sent again by their reading alone.

To try: keep the lesser `inheritedThrough` of the position and a copy, which helps only where the mirror's copy is seen. [The fix for an old leader's refill](old-leader-refills-kafka-short.md) should cure this too.

**Test.** `EarlierClusterTest` shows the refusals.
