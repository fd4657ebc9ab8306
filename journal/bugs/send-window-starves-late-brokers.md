# A window of one second starved brokers that answer late

**Found by** a reading of [an attempt to shorten Kafka's tails](kafka-far-take-over-outlasts-leaders.md#the-attempt), and shown by an independent test, before 4.1.0's release.

**How it showed.** A relay passed bytes at full speed, but held each answer to a produce request. An exposure of about 54 MB came each 30 s. These are the worst waits for the first two, in one run each.

| answers late by | without the window | with it |
| --- | --- | --- |
| nothing | 1.1 and 0.5 s | 1.1 and 0.5 s |
| 0.6 s | 7 and 7 s | 21 and 9 s |
| 1.3 s | 14 and 11 s | 85 and 141 s, and growing |

**Cause.** The window was what had settled in a second, but a window settles only once for each answer. So past a second it could only shrink, to its floor of 128 KiB for each partition.

**Fix.** We undid it, since this was worse than the long tails. Up to 32 MiB are on their way again.

**Test.** `AlertProducerTest.brokersThatHaveNotAnsweredYetAreSentManyMegabytes`.
