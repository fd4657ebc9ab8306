# A broker that lost its controller held Kafka up for minutes

**It is still open:** only the alerts' part is fixed.

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Nothing was published for two to three minutes, though other brokers had long led its partitions. Then alerts were repeated.

**Cause.** Such a broker takes a write, and waits in vain for followers that have left it. A timeout is no reason for Kafka's producer to ask who leads, and it asks unprompted only every five minutes. So it tried the same broker until it gave up. This is from reading.

**What was done.** The clients renew their metadata every 5 s, and give a request 15 s. The same producer then sends the batch to the new leader, so nothing repeats. A new take-over at each stall would have been as quick, but repeats the last second's alerts.

**What remains.** I took that for the whole cause, and a test with two brokers passed. On three stock brokers, with the positions' leader cut off, Kafka still stood for 148 s, though
nothing was repeated in that run. It waited two minutes, failed with `InvalidTxnStateException`, and then could not read the positions for 15 s. That fits a commit that is stuck on the
cut-off broker until its transaction expires, but it was not proved. Giving a commit up sooner would repeat a checkpoint's alerts in every long outage. The next thing to try is to fence anew
and store the same positions with a new producer, after a quorum read and without ending the writer.

**Cost.** Alerts still wait for one request's 15 s. A record that needs longer on a slow link needs a higher `request.timeout.ms` in the client file. An idle producer now asks often enough that brokers may remake a deleted topic.

**Test.** `TopicWatchTest.aRunningPublisherLeavesABrokerThatHasLostItsController` for the alerts. `aCommitThatIsStuckIsNotWaitedForUntilItsTransactionExpires` is expected to fail:
it has a relay stall the commit, and cuts no real link.
