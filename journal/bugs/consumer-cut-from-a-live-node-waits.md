# A Kafka consumer that is cut from a live node waits for ever

`consumer-cut-from-a-live-node-waits`, which is what `leader-cut-from-brokers-stops-kafka` became once the nodes answered consumers themselves. **Open.** Nothing is skipped. **Found by** the checks of release 5.0.

**How it shows.** Only the route between a consumer and one node fails. That node's partitions wait until it is back. If the node is the leader, the consumer's group also loses its coordinator.
With a follower so cut, none of five clients had that partition after 120 s, here or on three brokers of Kafka 4.4.

**Cause.** The view says which nodes the *leader* hears, and is the same for all clients. The client asks again after each timeout, and is sent to the same node.

**Options, none of which was built.**

| option | what stands against it |
| --- | --- |
| A node offers itself to a connection that keeps asking for the view | Clients also do that on a timer. Two nodes would take their partitions from each other, and one that has just been refused an offset would ask another node for the end, and skip |
| A node whose consumers have all gone silent gives up its partitions | One laptop that is closed would do that. Nothing would then tell the node when to come back |
| Each node reports the addresses that no longer acknowledge its packets, and those get a view without it | Sound for a follower, and for consumers that were connected. For the leader, the other nodes must also pass on every request about groups. This is the one to build |

**Test**, expected to fail: `FrozenNodeTest.oneGoesOnAfterItsTimeoutIfTheOtherNodesStillHearThatNode`.
