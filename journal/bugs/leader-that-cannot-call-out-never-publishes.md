# A leader that could not call out never published

**Found by** an independent test of the core, which dropped the leader's packets to the others' peer port, and left the log's port open.

**How it showed.** An upload to a follower got its 201, and no decision came. All nodes were `reachable`.

**Cause and fix** are those of [the slow uplink](leader-with-slow-uplink-never-publishes.md), with one more catch: such a leader cannot ask a voter whether it could take over.
It goes by the voters' heartbeats, [which say so](../judged-by-work.md).

**Test.** `GivingWayTest.aLeaderThatCanCallNobodyHandsOver`.
