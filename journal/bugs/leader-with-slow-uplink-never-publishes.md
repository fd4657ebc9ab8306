# A leader with a slow uplink never published

**Found by** an independent test of leaders, which capped what the leader sends at 2 Mbit/s.

**How it showed.** A crowded exposure got its 201, and then no decision, with two sound nodes beside the leader.

**Cause.** The decision is a file that the leader sends to the voters. Both copies timed out, and it began again from the first byte for ever. The detector of slow leaders watches only log entries, which became tiny when the bytes moved into files.

**Fix.** Storing decisions is [a duty](../judged-by-work.md), and a failed try counts from its start. Only the storing is watched. Had the whole decision been, a shard that is dead everywhere would send the lead round.

**Cost.** The exposure that meets the fault waits for one transfer to time out: 15 s for 400,000 rows.

**Test.** `GivingWayTest.aLeaderWhoseDecisionsDoNotGetOutHandsOver`.
