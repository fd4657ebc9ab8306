# A member with several partitions waits for a frozen node

`round-robin-member-waits-for-a-frozen-node`. **Fixed for `roundrobin` in the usual groups. Open for about one in ten members under a sticky assignor.** Nothing is skipped.

**Found by** an independent test of [the fix for frozen nodes](stock-consumer-waits-for-a-frozen-node.md). librdkafka's members with partitions 1, 4 and 7, or 1 and 4, waited 62 s.

**Cause.** Partitions went round the nodes just as `roundrobin` deals them to members. With three of each, every member fetched from one node alone, so no other could send it away.

**Fix.** `Spread` searches for an even order in which neighbours differ, and no member's every n-th partition lies on one node. Every node gets the same order, from a fixed seed.

| option | outcome on three nodes |
| --- | --- |
| Turn each round by one more node | On paper. It fails four members with 8 partitions |
| Swap partitions while that helps | It sticks, as at 6 members with 12 partitions, and 12 with 24 |
| Anneal | Chosen. It takes about 25 ms, once for each number of partitions and nodes |

**What stays open.** No fixed order can serve a sticky assignor, which may leave a member any two partitions: of the 28 pairs among 8 partitions on 3 nodes, at least 7 share a node.
We ran Kafka's assignors for groups of three and four, joined in twelve orders. With that topic, 4 of 44 members under `cooperative-sticky` had one node only, and none under the new protocol's. The seed was picked for the latter. On four or five nodes, 1 of its 44 has.
The new protocol's assignor runs on the leader, so one that knows the nodes could mend those. That was not built.
Nor was the next to try: a node names another as the preferred read replica of one partition in a fetch of several. That would move it for that client alone, under any assignor.

On real nodes, 15 of the find's 16 groups then waited at most 2 s. In the other, `cooperative-sticky` had given a member partitions 1 and 3, and it waited 61 s.

Under `roundrobin` on three nodes, these groups still have such a member, among those of up to 8 members or that divide up to 200 partitions: 4 members with 10 partitions, 6 with 14 or 16, 7 with 16, 5 with 18, and 8 with 17 or 18.

**Tests.** `SpreadTest`. Expected to fail: its `aMemberSpansNodesWithWhateverAStickyAssignorLeavesIt`.
