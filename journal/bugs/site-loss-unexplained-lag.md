# In a backlog the lead went round, and nothing was decided

**Found by** [timings of a site's loss](../sites-and-copies-against-their-aims.md) on shared cores, in which alerts fell over 30 s behind.

**The hunt.** We ran 4.0.0 as six nodes in three sites, 150 ms apart, on six hardware threads that builds shared, under twenty exposures of 1,000 rows a second. Two sites were cut off and came back, one after the other.
After the second return alerts were 35 s late, and nothing was decided for 25 s. No core was idle, but the work was being thrown away: the lead was handed over four times in 28 s.

**Cause.** Once an exposure had waited 4 s, a leader that lacked *any* undecided file handed over to a voter that had them all. The rule was meant for a leader behind a narrow link.
But under steady uploads, a busy leader nearly always lacks the newest of some hundred files. Each hand-over dropped a batch of 100,000 rows that needed about 6 s, the backlog grew, and the heir did the same after its first 4 s.

**Fix.** Only the rows that are next to be decided count. A leader that lacks later ones for 10 s still gives way to a voter that has caught up, and [so does one that publishes nothing](../headway.md).

In one more run of the same load there was no hand-over, and alerts were at most 7.7 and 1.5 s late after the two returns. The worst wait was 18 s, just after the nodes' start, with no core idle. The leader lacked 67 files then, kept the lead, and worked the backlog off.
The first reports' logs were not kept, so they may have had other causes too. We did not see a node's shards stand still, and did not try two sites away at peak load.

**Cost.** A leader behind a narrow link that has a batch's first file, and lacks its others, gives way some 10 s later.

**Test.** `HeadwayTest.theLeadStaysInABacklogThoughItsNewestRowsAreStillOnTheirWay`.
