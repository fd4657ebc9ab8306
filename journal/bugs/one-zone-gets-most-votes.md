# one-zone-gets-most-votes

**A limit: no choice of voters keeps every promise.** **Found by** an independent test of placement. With the zones a, b, c, c, c, all five nodes vote, and the loss of zone c stops the log while every shard has two of its three replicas.

**Proof.** Three promises meet.

1. A shard's replicas are in different zones. So each shard is on a, on b, and on one node of c.
2. When most of each shard's replicas are reachable, the log has its majority. By the first, a and b alone are most of each shard's replicas. So they must be a majority of the voters, and there are three voters at most.
3. Five nodes with tiles give five voters, so that any two may be away or lose their disks.

The second and third contradict each other. Weighted votes do not help: if a and b are a majority, the other three are not, and the loss of a and b stops the log. The same holds whenever three zones leave fewer than three nodes outside one of them.

**The choice.** Five voters stay. With three, two lost disks could lose a saved exposure, whereas the loss of zone c only makes the cluster wait.

**What was done.** `problems` names a zone whose loss would stop the log and leave every shard its majority, so `status` exits 3. One more node in another zone ends it.

**Tests.** `ResizingTest.aZoneWhoseLossWouldStopOnlyTheLogIsAProblem`. `PlacementTest.unevenZonesKeepFiveVotersThoughOneZoneThenHasThree`.
