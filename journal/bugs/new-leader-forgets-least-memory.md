# A new leader forgot the least memory

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** With the one small node down and the leader restarted, an exposure ten times past the cluster's limit was acknowledged. The small node could run out of heap when it came back.

**Cause.** The limit was the least among the nodes that the present leader had heard.

**Fix.** The map keeps the least memory, and a member that this leader has not heard counts as having that. Never raising the limit in memory would not outlast a restart of all.
The map gains a component that 3.0.0 skips, so old logs replay alike.

**Cost.** A small node that is dead holds the limit down until it is removed.

**Test.** `NodeReportsTest.aNewLeaderKeepsTheLeastMemoryUntilItHasHeardEveryNode`.
