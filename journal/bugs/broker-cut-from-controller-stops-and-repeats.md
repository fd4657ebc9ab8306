# A broker that lost its controller held Kafka up for minutes

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Nothing was published for two to three minutes, though other brokers had long led its partitions. Then alerts were repeated.

**Cause.** Such a broker takes a write, and waits in vain for followers that have left it. A timeout is no reason for Kafka's producer to ask who leads, and it asks unprompted only every five minutes. So it tried the same broker until it gave up. This is from reading.

**What was done.** The clients renew their metadata every 5 s, and give a request 15 s. The same producer then sends the batch to the new leader, so nothing repeats. A new take-over at each stall would have been as quick, but repeats the last second's alerts.

**The second cause.** I took that for the whole cause, and a test with two brokers passed. On three stock brokers Kafka still stood for 148 s in one run, and then failed with `InvalidTxnStateException`.
Cutting off the broker that coordinates the positions' transaction showed the rest: a commit fails or sticks there, and the next writer repeats all since the last one. That was 2,000 alerts.

**Fix.** A commit gets a request's 15 s, and then the writer ends. The leader remembers what the brokers had acknowledged, and its next writer goes on from there. It does so only if the stored position
is still the one that it had stored, since a successor may have gone back after a loss and used the offsets again. Fencing anew inside the writer lost on paper: it is a second take-over, with the same checks.

**Cost.** Alerts still wait for one request's 15 s. A record or a commit that needs longer on a slow link needs a higher `request.timeout.ms` in the client file. An idle producer now asks often enough that brokers may remake a deleted topic.
Alerts whose commit failed are missing from `skytile_kafka_alerts_total`.

**Since then** there are no commits, and the next writer [reads what was acknowledged](../kafka-one-writer.md).

That rewrite dropped the commit's limit, and the stall came back: 132 s on three stock brokers, of which 120 s were the producer's own limit.
Fresh metadata does not help the positions' producer. It asks only brokers that it is connected to, if one can take a request, and it writes to one alone. The alerts' producer escapes because its one request in flight fills the connection. This is from reading.
So a position gets a request's 15 s again, and a take-over's mark 5 s, since each new producer may begin at the same broker.

The next writer lost 5 s more in reading the positions from that broker. By reading, it could also be told an old end, miss a tail and repeat it, though five take-overs through such a broker did not show that. So all its other clients begin at the broker that took the mark, which names no fenced broker.
The longest waits on three stock brokers were then 15 s, 17 s and 21 s. The mark proves nothing if `skytile-positions` has one replica, so a short partition is still doubted for 10 s.

**Test.** In `TopicWatchTest`: `aPositionThatIsNotAnsweredEndsTheWriterAfterOneRequest`, `aRunningPublisherLeavesABrokerThatHasLostItsController` and `aPositionThatIsNotStoredRepeatsNothing`.
