# After a snapshot, a forgotten filter's alerts were sent again by today's

**Found by** an independent test of the clients, before 4.1.0's release. A filter was narrowed in the upgrade from 4.0.0, and the brokers then went back to a snapshot from two exposures before. The topic was `publishing` without 2,233 alerts that it had had.

**Cause.** Only a position that the partitions did not bear out counted as a loss. A snapshot's own position is borne out.

**Fix.** A further copy on the nodes that they do not bear out is judged in the same way, so the topic halts. The writer still goes on from the brokers' position, since an old copy's offsets may have been used again.

**Cost.** One more reading of the partitions, when a copy is ahead.

**Test.** `PastTest.aSnapshotThatLacksAlertsOfAForgottenFilterHaltsThatTopic`.
