# With far brokers, Kafka's take-over outlasts short-lived leaders

**Open.** It was found after the release's code was frozen, so no fix has been tried.

**Found by** an independent fault run of the core, in both of its seeds. A promoted mirror, grown to three nodes, published two topics of three partitions to a stock broker 150 ms away.
Its leader met a fault every 6 to 22 s, on cores that were 80 to 85% busy. HTTP streams stayed within seconds, and alerts on Kafka waited up to 137 s and 103 s. None was seen lost, repeated or wrong, though seed 1's record ends before its consumer had all of the last exposure.

**Where the time went** for exposure 263, in seconds, by status, the logs and one alert in 400. That is good to about 4 s.

| | seed 1 | seed 2 |
| --- | --- | --- |
| Leaders that fell before they had taken over | 58 | 44 |
| The last leader's take-over | 21 | 12 |
| Comparing the tails, up to the first new batch | 26 | none seen |
| Sending the backlog, up to that exposure's end | 32 | 47 |

**Causes.**

- **Each leader begins the take-over anew,** and it is a chain of round trips on new connections. With no tail it makes 42 requests, and 65 until one small exposure is checkpointed. With each request held for 150 ms, that took 5.8 s and 9 s.
  In the runs, seven and six leaders in a row lasted 4 to 18 s, and none published. The logs do not divide a take-over's 12 s or 21 s further. It also pays for TCP's handshakes, the first batches of each partition, and cold code on busy cores.
- **The link carried about 0.85 MB/s,** in bursts 4 s apart, and three large exposures in a row made 25 MB. The publisher lets the kernel size its socket buffers, but a stock broker does not.
  In a separate trial, 14.5 MB took 28 s. With the broker's `socket.receive.buffer.bytes` and `socket.send.buffer.bytes` at -1, 20 MB took 11 s. The whole run has not been repeated so.
- **A slow link leaves a long tail.** A checkpoint waits for all that is on its way, up to 32 MiB, and a planned stop waits 3 s for it. Seed 1's first leader left about 10,000 alerts past its position, which the last one read back over the same link, by the partition.
- **Standing by cost little:** see below.

With 30 rows an exposure and six kills 15 s apart, the worst wait was 18 s, against 6 s with the broker near, and 62 s on 4.0.0. Each is one run.

**Two misleading messages** showed too. Their causes are read from the code, and neither has a test.

- Once, in seed 1, a new leader said that "another cluster or mirror publishes topic 'alerts'", and that it would wait for 20 s of silence. It had been restarted, and the leader in between had claimed nothing, so the last writer was its own earlier process. `Rivals` gives that 2 s, after which the take-over begins again.
- After the promotion, status still said `halted`, "has reached exposure 248, which this survey has not", when the lost exposures were back and records flowed. `PublisherHealth` drops a setback only at a checkpoint or when up to date, and the slow link allowed neither. The test noticed it once, in seed 1. Seed 2's record has it too, for 14 s.

**To try.** Fewer round trips: a take-over opens ten connections, and describes the cluster four times. Followers could keep theirs open. What is on its way could be bounded by time as well as by bytes, which would shorten the tails.

**Test.** `FarBrokersTest.aShortLivedLeaderPublishesAnExposure` is expected to fail. It counts a new leader's requests until its first exposure is checkpointed, and allows the 40 round trips that fit in 6 s. It shows only the first cause.
