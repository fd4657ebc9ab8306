# A refused fetch sends kafka-python to the frozen node

`refused-fetch-sends-kafka-python-to-the-frozen-node`. **Fixed for members of groups that a node can tell apart. Open for the rest.** Nothing is skipped.

**Found by** an independent test of [the fix for frozen nodes](stock-consumer-waits-for-a-frozen-node.md). Of 8 members with no partition on the frozen node, 5 got nothing until it thawed. On 5.0.0 none noticed it.

**Cause.** The living nodes failed a fetch on every connection, and later closed it. kafka-python then asks for the view on any idle connection, and fetches nothing until that answers. For these members, the connection to the frozen node was idle.

**Fix.** A fetch does not say what else its client fetches, but the coordinator sees each assignment. It tells those of kafka-python to every node (`MemberShares`), beforehand, so that a frozen coordinator changes nothing. A node neither fails nor closes the connections of a member that has no partition on a lost node (`Bystander`). It still does once that member is given one.

A heartbeat names its member. A fetch is matched by its address, its client id and its partitions. Where several members match, it is failed if any of them needs that: such a member would wait for certain, and the others only may.

In the find's script, the 16 members with no partition there now wait 1 s, and the other 16 wait 2 to 3 s. With the coordinator frozen, that was 1 s, and up to 14 s.

**Cost.** One message to each node for each assignment, and again every 30 s. A node keeps at most 16,384 members and partitions.

**What stays open.** A kafka-python that is in no group, or that matches a member of another group with a partition there, has its fetch failed as before. Not to fail it would hold every such consumer of a whole topic for five minutes, which is worse. One without a group is also left waiting if it matches a member that is left alone.
The client's own refresh of every five minutes can ask the frozen node too, as on 5.0.0.

**Tests.** `BystanderTest` and `StaleViewTest`. Expected to fail: `BystanderTest.oneThatAssignsItselfPartitionsOfLivingNodesIsLeftAlone`.
