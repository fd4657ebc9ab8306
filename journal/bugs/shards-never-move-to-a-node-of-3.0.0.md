# shards-never-move-to-a-node-of-3.0.0

**Found by** an independent test of rolling upgrades. Under an upgraded leader, `remove-node` never ended: moves to a node of 3.0.0 waited for room, with 70 GB free.

**Cause.** 3.0.0 sends no `spareBytes`, which decodes as 0, and `MoveRoom` took that for a full disk.

**Fix.** `NodeReports.spareBytes` knows such a report by its `replicasWanted` of 0, and counts it as room unless the node refuses rows.

**Cost.** Until it is upgraded, a node of 3.0.0 can be sent more shards than fit, as under a leader of 3.0.0.

**Test.** `NodeReportsTest.aNodeThatCannotReportItsRoomTakesShardsUnlessItRefusesRows`.
