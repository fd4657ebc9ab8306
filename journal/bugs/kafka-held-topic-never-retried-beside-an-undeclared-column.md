# A held topic was never tried again beside one that awaited its column

**Found by** an independent test of Kafka. Forty seconds after `max.message.bytes` was raised, `alerts` still had 21 of 40 alerts.

**Cause.** A held topic was tried only by a new writer, and only once all others were complete. One without a usable filter never is.

**Fix.** The running writer [takes the held topic over anew](../kafka-what-a-topic-is-owed.md#the-halts) every 2 s. Leaving undeclared topics out of the condition lost, since a topic in a long backlog would do the same.

**Cost.** The other topics wait for a few calls to the brokers at each try, where all their streams used to be opened again.

**Tests.** `UndeclaredColumnEndToEndTest`, and `HaltPairsTest`.
