# With far brokers, Kafka's take-over outlasts short-lived leaders

**Open, and partly fixed.** The take-over is shorter. With large exposures and a leader that dies every 12 s, Kafka still misses the minute.

**Found by** an independent fault run of the core, in both of its seeds. A promoted mirror, grown to three nodes, published two topics of three partitions to a stock broker 150 ms away.
Its leader met a fault every 6 to 22 s, on cores that were 80 to 85% busy. HTTP streams stayed within seconds, and alerts on Kafka waited up to 137 s and 103 s. None was seen lost, repeated or wrong, though seed 1's record ends before its consumer had all of the last exposure.

**Where the time went** for exposure 263, in seconds, by status, the logs and one alert in 400. That is good to about 4 s.

| | seed 1 | seed 2 |
| --- | --- | --- |
| Leaders that fell before they had taken over | 58 | 44 |
| The last leader's take-over | 21 | 12 |
| Comparing the tails, up to the first new batch | 26 | none seen |
| Sending the backlog, up to that exposure's end | 32 | 47 |

**Causes,** as they were found.

- **Each leader begins the take-over anew,** and it is a chain of round trips on new connections. With no tail it makes 42 requests, and 65 until one small exposure is checkpointed. With each request held for 150 ms, that took 5.8 s and 9 s.
  In the runs, seven and six leaders in a row lasted 4 to 18 s, and none published. The logs do not divide a take-over's 12 s or 21 s further. It also pays for TCP's handshakes, the first batches of each partition, and cold code on busy cores.
- **The link carried about 0.85 MB/s,** in bursts 4 s apart, and three large exposures in a row made 25 MB. The publisher lets the kernel size its socket buffers, but a stock broker does not.
  In a separate trial, 14.5 MB took 28 s. With the broker's `socket.receive.buffer.bytes` and `socket.send.buffer.bytes` at -1, 20 MB took 11 s. The whole run has not been repeated so.
- **A slow link leaves a long tail.** A checkpoint waits for all that is on its way, up to 32 MiB, and a planned stop waits 3 s for it. Seed 1's first leader left about 10,000 alerts past its position, which the last one read back over the same link, by the partition.
- **Standing by cost little:** see below.

With 30 rows an exposure and six kills 15 s apart, the worst wait was 18 s, against 6 s with the broker near, and 62 s on 4.0.0. Each is one run.

**Two misleading messages** showed too. Both are fixed.

- Once, in seed 1, a new leader said that "another cluster or mirror publishes topic 'alerts'", and that it would wait for 20 s of silence. It had been restarted, and the leader in between had claimed nothing, so the last writer was its own earlier process. `Rivals` gives that 2 s, after which the take-over begins again. Status now says so.
- After the promotion, status still said `halted`, "has reached exposure 248, which this survey has not", when the lost exposures were back and records flowed. `PublisherHealth` dropped a setback only at a checkpoint or when up to date, and the slow link allowed neither. The test noticed it once, in seed 1. Seed 2's record has it too, for 14 s.
  Any refusal by a take-over now ends once a take-over passes. One that comes later, as of an alert or a tail, still stands until a checkpoint.

## The attempt

A later fault run waited 128 s. Its record shows requests of 3 MB, 4 s apart, and about 60 MB to send in the last 100 s of faults. So the load was nearly all that the link could carry with no fault at all.

Each change was timed on top of those before it, in one run. One writer had two topics of three partitions on a real broker, behind a relay that added 150 ms and held each connection to 0.73 MB/s.
In the second case its predecessor was ended 9 s into an exposure of 24 MB.

| | no tail: take-over; first checkpoint | after that end: take-over; first new checkpoint | bytes moved until then |
| --- | --- | --- | --- |
| before | 7.1 s; 10.1 s | 24.1 s; 32.2 s | 17.1 MB |
| topics and brokers are listed only to make a topic, and one request gets all settings | 6.5 s; 9.5 s | 23.5 s; 31.5 s | 17.1 MB |
| the clients connect side by side | 4.8 s; 6.9 s | 22.0 s; 23.6 s | 12.1 MB |
| one fetch answers every question that it reaches | 4.9 s; 6.9 s | 13.3 s; 15.0 s | 6.1 MB |
| a window, since [taken back](send-window-starves-late-brokers.md): about a second of the link is on its way | 4.8 s; 6.8 s | 5.5 s; 7.2 s | 0.6 MB |

So the long take-overs were mostly bytes, and not round trips. A broker answers with whole batches, here of 1 MB, and the take-over asked three times in each partition: at the position, at the end, and for the tail. Kafka's consumer also fetched ahead, in vain.
And 32 MiB on their way meant that the first leader stored no checkpoint in 9 s. The last row's tail happened to be short, at 0.2 MB; it can be about three seconds of the link. No check was dropped, and those that depend on each other keep their order.

One mistake was caught by reading. The positions' producer at first asked for its leader as soon as it was made, which is of the address in the settings. Had that broker been cut off, every try would have been sent back to it.

Then three nodes and a stock broker 150 ms away, all on four busy cores. Each figure is the worst wait of one run, and no run that counted repeats had any. The heavy load has 20,000 rows every 8 s, and six kills of the leader at least 12 s apart.
The runs "after" had the window too. The runs differ in length, since each kill waits for the cluster to be well.

| | before | after |
| --- | --- | --- |
| 30 rows an exposure, six kills 15 s apart | 18 s | 10 s |
| heavy | 79 s, for 34 MB | 67 s, for 42 MB |
| heavy, with the broker's buffers at -1 | 87 s, for 61 MB | 62 s, for 51 MB |
| heavy, while a test suite shared the cores | 82 s, for 34 MB | 88 s, for 51 MB; with buffers at -1, 71 s for 61 MB |
| no fault, 20 MB at once, beside that suite | 29 s | 36 s |
| no fault, 20 MB at once, buffers at -1 | 10 s | 11 s |

The last two rows are the window's cost. Without the window, [the whole fault run](../promises-of-release-4.1.md) still waited 98 s, on cores that were less busy than before.

## What remains

- **A new leader still needs about 45 round trips** until its first checkpoint, and makes over 60 requests. Connecting side by side saves time, but no request. Followers could keep their clients open, but those must begin at the broker that took the new leader's mark.
- **One connection carries all of a broker's partitions,** each way, and a stock broker's buffers hold it to 0.7 MB/s. A producer for each partition would multiply that. It was not built: each needs a buffer of its own and must stop at any one's failure, and the tails would grow unless they were read side by side too.
- **The tail is still up to 32 MiB.** A bound by time must go by what the link carries, and not by how late the brokers answer.
- Compression was not tried. As a default it would ask a codec of every consumer.

**Tests.** `FarBrokersTest.theOtherClientsConnectWhileThePositionsAreRead` and `aTailIsReadBackOnce`, and `TopicsTest.aTopicThatExistsIsNotLookedForInTheList`.
The messages have `StandbyTest.aNodeThatDiedHalfwayWaitsOnlyBrieflyForItsFormerSelf` and `PublisherHealthTest.aTakeOversRefusalEndsWithTheFirstThatPasses`.

Two in `FarBrokersTest` are expected to fail. `aShortLivedLeaderPublishesAnExposure` counts a new leader's requests until its first exposure is checkpointed, and allows the 40 round trips that fit in 6 s. `aShortLivedLeaderPublishesALargeExposure` allows 6 s for 5 MB, through connections as slow as a far stock broker's.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
