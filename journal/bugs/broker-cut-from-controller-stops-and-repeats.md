# A broker that lost its controller held Kafka up for minutes

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Nothing was published for two to three minutes, though other brokers had long led its partitions. Then alerts were repeated.

**Cause.** Such a broker takes a write, and waits in vain for followers that have left it. A timeout is no reason for Kafka's producer to ask who leads, and it asks unprompted only every five minutes. So it tried the same broker until it gave up. This is from reading.

**Fix.** The clients renew their metadata every 5 s, and give a request 15 s. The same producer then sends the batch to the new leader, so nothing repeats. A new take-over at each stall would have been as quick, but repeats the last second's alerts.

**Cost.** Alerts still wait for one request's 15 s. A record that needs longer on a slow link needs a higher `request.timeout.ms` in the client file. An idle producer now asks often enough that brokers may remake a deleted topic.

**Test.** `TopicWatchTest.aRunningPublisherLeavesABrokerThatHasLostItsController`.
