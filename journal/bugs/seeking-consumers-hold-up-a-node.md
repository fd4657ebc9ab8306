# Consumers that keep seeking hold up a node's uploads

`seeking-consumers-hold-up-a-node`. **Fixed, with a cost that stays. Found by** `bench-floods`, on its first run with Kafka's protocol.

**How it showed.** 300 anonymous clients each fetched all 256 partitions of a topic, at other offsets every time. The node's uploads took 690 times as long, and three were put off.

**Two causes.**

- Every seek opens a stream, and streams are made on the control thread. At the limit of 12,288 each also chooses whom to evict there, by a look at all the others.
- Every seek reads several pages of the topic's counts on a virtual thread, which never gives way. All public requests share its carriers.

**Tried.** Every stream was made in its client's share of the senders' threads, and a thread gave way before it read a page of counts.

One node had three cores and the default memory, and the bench had a fourth: `bench-floods --scale 0.1 --clients 300 --exposures 3 --lead 1`. Each row is one run, and gives multiples of the usual times. Other work shared the cores in the first two.

| flood | build | upload | read | the worst exposure, s |
| --- | --- | --- | --- | --- |
| `kafka-seeks` | before | 46 | 6.3 | 4.1 |
| `wide-seeks` | before | 691 | 0.9 | 42 |
| `kafka-seeks` | before, again | 38 | 3.3 | 3.5 |
| `kafka-seeks` | the first fix | 13 | 9.0 | 3.2 |
| `wide-seeks` | both | 25 | 13 | 33 |
| `kafka-seeks` | both, straight after that flood | 1.2 | 1.0 | 0.2 |

Two more runs of `wide-seeks`, before and with the first fix, had not ended when they were stopped after a minute. The last row's flood got a third as many answers as the others, so it may flatter the fix.

That failed two tests of fairness: a rereading group cost the others 1.19 times for under 1.1 (`FloodingGroupTest`), and a client's other streams slowed its first 5.4 times for under 4 (`RecoveryTest`).
Moving only streams that begin in the past passed both. But its one run of `wide-seeks` had not ended after a minute, and an upload was put off. The commit "Open streams of the past in their clients' shares, off the control thread" has that, with a test, and the next one removes it.

**Fix.** Clients take turns at opening streams, one at a time, as urgent tasks of the senders. That takes the work off the control thread, leaves the senders' shares alone, and keeps their other threads from waiting for the limits' lock. A thread gives way before it reads a page of counts.

These runs have `--lead 15`, and the whole test suite shared their cores.

| flood | build | upload | the worst exposure, s |
| --- | --- | --- | --- |
| `wide-seeks` | before | 2.6 | 27 |
| `wide-seeks` | fixed, in two runs | 33, 12 | 3.0, 2.1 |
| `kafka-seeks` | fixed | 1.2 | 0.3 |

**What stays.** Beside `wide-seeks` an upload takes 0.7 to 1.2 s, for 0.05, so the bench still says `MISSED`. All three cores are then busy, and the flood's fetches have the largest part. They run on the virtual threads' carriers, as uploads do.
Not tried: a limit on the streams that one fetch may open, claims by client so that an eviction need not look at all, and each page's last row in memory.

**The other new floods,** in the first run, with 300 clients each: an upload took at most 2.4 times as long. The worst exposure took 10.6 s beside `wide-live`, whose 76,800 partitions are far over the limit on streams, 1.7 s beside `kafka-live`, and under 0.7 s beside the rest. No flood ended the node.

**Test.** `CrowdedStreamsTest.clientsTakeTurnsAtOpeningStreams`. Only the bench shows the pages' part.
