# A fetch that outlasts its timeout never ends

`fetch-that-outlasts-its-timeout-never-ends`. **Found by** [a check of the promises](../promises-of-release-5.md). A far Java consumer that was behind got 3,806 records, and then none.

**Cause.** A stock client hangs up on an answer that takes longer than its timeout, and asks the same again. The node gave it up to 8 MiB each time.

**Fix.** We had thought that the node must remember across connections whose answers were cut. It need not, if every connection starts small. The first answer has 32 KiB, and each later one what the client has shown that it takes in 2 s, growing at most fourfold (`FetchWindow`).

That first took a program's work between polls for its link's time, which [held a batching consumer to 32 KiB](batching-consumer-gets-32-kib-a-poll.md). The socket now tells the time.

Before that change, records after 80 s, for a stock consumer that was 100,000 behind:

| link | client | 5.0.0 | now |
| --- | --- | --- | --- |
| 500 kbit/s | Java | 3,365, and none after 20 s | 17,732 |
| 500 kbit/s | librdkafka 2.13 | 0 | 20,203 |
| 50 kbit/s | Java | not run | 2,614 |
| 50 kbit/s | librdkafka 2.13 | not run | 2,484 |

**Cost.** A new connection needs four more round trips to reach 8 MiB. One alert is never split, so the link must still carry that within the timeout.

**Test.** `FetchWindowTest` has a model of 1,000 links, and the test that was expected to fail, which now holds all eight answers to its limit. `KafkaServerTest` starts its connections at the largest window, so that its stalled readers hold as much as they did.
