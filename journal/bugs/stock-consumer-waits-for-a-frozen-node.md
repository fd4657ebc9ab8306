# A stock Kafka consumer waits past the minute for one frozen node

`stock-consumer-waits-for-a-frozen-node`. **Fixed for consumers that fetch from several nodes. Open for the rest,** whose own timeouts allow no more on any broker. Nothing is skipped.

**Found by** the checks of release 5.0. With stock settings, consumers waited 61 to 86 s when one node was frozen or cut off. kafka-python, which nobody had timed, waits 305 s.

**Cause.** The other nodes took over the partitions within 3 s, but a client reads the view again only after an error, and a frozen node gives none.

**Fix.** The living nodes now give that error (`StaleView`), and neighbouring partitions lie on different nodes, so that a consumer has a fetch there to fail. [The journal](../kafka-leading-consumers-away.md) has the figures of each client, also on stock Kafka, and the options.

**Cost.** Each lost node fails two fetches on every connection. A partition is no longer served beside its shards. The failed fetch could [send kafka-python to the frozen node](refused-fetch-sends-kafka-python-to-the-frozen-node.md).

**What stays open.** A consumer that fetches from the lost node alone, which [some assignors make](round-robin-member-waits-for-a-frozen-node.md) of a member with several partitions. See also [a route that fails for one consumer](consumer-cut-from-a-live-node-waits.md).

**Tests.** `FrozenNodeTest.oneWithNeighbouringPartitionsGoesOnBeforeItsTimeout` and `StaleViewTest`. `ConsumersUnderFaultsEndToEndTest` now runs four of its five clients with stock timeouts, and allows 15 s where it allowed 60.
Before each fault it now waits until all nodes name all brokers, so that each fault meets a whole cluster. `bench-failover --kafka` holds the 5 s after a kill, which a shared machine cannot.

Expected to fail: `FrozenNodeTest.oneThatFetchesFromThatNodeAloneGoesOnBeforeItsTimeout`.
