# one-zone-gets-most-votes

**Open where the layout exists already, or follows from deaths.** **Found by** an independent test of placement. With the zones a, b, c, c, c, all five nodes vote, and the loss of zone c stops the log while every shard has two of its three replicas.

We had called this a limit that costs only time. A second reader saw that it can cost data: the three nodes of c are a majority by themselves. On real nodes, with a and b killed, an upload got 201. It was then on one site's disks alone.

**Cause.** Three promises meet.

1. A shard's replicas are in different zones. So each shard is on a, on b, and on one node of c.
2. When most of each shard's replicas are reachable, the log has its majority. By the first, a and b alone are most of each shard's replicas. So they must be a majority of the voters, and there are three voters at most.
3. Five nodes with tiles give five voters, so that any two may be away or lose their disks.

The second and third contradict each other. The second reader looked for a fix:

| idea | result |
| --- | --- |
| Weights, or flexible quorums | a and b share no node with c, so both sides cannot commit |
| Fewer voters once c is lost | That change needs the lost majority |
| Three voters, one in each zone | It ends the wait and this loss. But two lost disks can then lose an exposure |
| Acknowledge only once a second zone has the file and the entry | It ends the loss, and not the wait |
| Refuse the layout in `plan`, `add-node` and `remove-node` | It keeps every promise for new clusters. It does nothing for those that exist, and must let a dead node be removed |

**Fix.** The layout is refused when a cluster is made, and on the leader at each change of members. That gives up neither promise, where three voters would give up the third. Four voters would put every entry in two zones, but then two nodes of c stop the log while every shard has its majority.
A dead node's removal is refused too, since the votes would move just the same. Adding a node or removing one of the large zone always opens the way.

**Cost.** Nodes must be added and removed in an order that keeps the zones even.

**What stays.** A cluster that has the layout already must run, so it still acknowledges within one zone. So does one of 2, 2 and 3 nodes once the votes of a dead node in each small zone have moved. `problems` names the zone, and `status` exits 3. One more node in another zone ends it.
Waiting for a second zone's copy before acknowledging is not built: orders, repeats and publishing would all have to wait for it too.

An independent test of the refusal found three more ways in, and lost an acknowledged exposure with c's disks after the first two:

- In zones of 2, 2 and 3, a node of b is removed while one of a is down. The refusal counts the absent node, and the rebalancer does not. A shard in mid-move also silences the warning.
- In zones of 1, 2 and 4, `replicas` is raised to 7, which gives seven voters and no warning.
- In zones of 1, 2 and 3, one node of b dies.

**To try.** Its fix is to cap each zone's votes in `Placement.voters`: leave a vote on a dead node, stay at five voters, and give a, b, c, c, c four. That costs availability, and no safety.

**Tests.** `PlacementTest`, `ResizingTest` and `UnevenZonesEndToEndTest` have the refusals. The last also has the expected failure. `ResizingTest.aZoneWhoseLossWouldStopOnlyTheLogIsAProblem` has the warning.
