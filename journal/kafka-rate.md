# Kafka beside a bare producer

## The problem

The topic `alerts` was thought to carry about 0.2 million alerts a second, but nobody had timed that, or knew what the brokers could take. The aim is 70% of a bare producer.

## The floor

`KafkaBenchmark` starts three nodes and three stock brokers. It halts the publisher by making its topic unsafe, saves a backlog, and lets it go on. The time runs from the first record's timestamp until the
brokers have the last, so it leaves out the take-over and the wait for the first chunk. Each partition is held against the stream, in order. A producer from the publisher's own factory then sends those very records from memory, with
no callback, to a topic with the same settings: eight partitions, three replicas, and a sync of every write. So the publisher pays for building its alerts, and the floor does not.

All figures here but one run's are from eight cores that the nodes, the brokers and much other work shared, with one disk, at load averages of 45 to 210 on 32 cores. **The rates do not settle the aim.** Processor time is steadier.

## Where the time went

A profile of three rounds, each of 15 exposures of 40,000 short alerts, which took 17 s together:

- **7.2 s went to waiting for all acknowledgments at checkpoints,** and 1.1 s to storing positions. One checkpoint was meant to serve a second of backlog. But "more at hand" meant that the stream had a step queued,
  and it has none whenever the next chunk is still being built. So the publisher stopped at exposures' ends until the brokers had run dry.
- The semaphore for the 32 MiB in flight woke the publisher for each acknowledged record.
- A third of the samples in the producer's thread were in our callback: two locks, boxed values, and that wake-up. With one request in flight, a broker waits for that thread.
- Each check of the lead built the whole cluster's status, with every shard, twice for each step.

I had suspected the copy of each alert to the heap, and the five round trips that check a topic before a digest is stored. The copy was 2% of the publisher's samples, and the check did not show, since one serves 64 exposures of a backlog.

## The changes

Core-nanoseconds for each alert, in the two rounds after the warm-up, whose alerts had 252 and 333 bytes. Each row is one run, and the first was under the profiler.

| | publisher's thread | producer's thread | rate, % of bare |
| --- | --- | --- | --- |
| before | 1,542; 1,518 | 912; 850 | 57; 81 |
| one wake-up for each mebibyte, alone | 1,198; 1,376 | 768; 980 | 49; 100 |
| that, with checkpoints that hold nothing up, no locks, and a cheap check of the lead | 1,123; 1,281 | 591; 660 | 61; 77 |
| the bare producer, in those runs | 585 to 742 | 388 to 549 | 0.18 to 0.32 million a second |

The last three changes were not timed apart. No gain in rate shows above the noise there.

One more pair had rounds of 120 exposures of 5,000 short alerts, another seed, and load averages of 13 to 29. The old code's last round and its paced part met a slow spell, in which the bare rate halved too.

| | thousands a second | % of bare | publisher's thread | median wait at 20 exposures a second |
| --- | --- | --- | --- | --- |
| before | 177; 172; 114 | 35; 40; 62 | 1,623; 1,595; 1,860 | 3.6 s |
| after | 213; 279; 288 | 47; 61; 80 | 1,412; 1,441; 1,318 | 0.22 s |

A writer knows the offset that each record must get. So it notes a checkpoint's ends when the checkpoint begins, sends on, and stores it once the acknowledgments have reached those ends. Three things keep that safe.
The position takes the newest stored digest, since a later exposure may have begun. Failure is looked at after the ends are, since records that land after a loss can run up to the expected offset.
And a checkpoint that has waited a second blocks as it used to, so that the status still blames brokers that hang. A publisher that has caught up with the decided exposures checkpoints at once, so a topic comes to rest as before.

The other loads, afterwards only, scaled down and on nodes without their warm-up:

| load | rate, % of bare | publisher's thread, and the bare one's, in the last round | all the nodes' threads |
| --- | --- | --- | --- |
| 160 exposures of 1,500 short alerts | 10; 53 | 1,008; 660 | 21,000 |
| 2 of 30,000 alerts of 1.7 kB | 63; 72 | 2,381; 1,090 | 44,000 |
| 5 of 20,000 alerts of 2.2 kB | 67; 80 | 2,861; 1,062 | 47,000 |
| 8 of 1,000 alerts of 36 kB | 70; 102 | 23,146; 7,706 | 576,000 |

## What is left

The publisher's two threads are a sixth of the nodes' 11 µs for a short alert. The rest is mostly the stream. It lists each exposure of over 1,000 detections by itself, and only four ahead, which is the likely limit for small exposures. That was not profiled.

One run on a quiet machine of 32 cores, at 5dd63b8c, had rounds of 2.4 million short alerts. The publisher sent 427,578 and 354,243 a second, and the bare producer 478,755 and 406,435: **89% and 87%**.
The warm-up round had 69%. Longer alerts and small exposures have no quiet figure.

These were weighed, and not built.

| option | why not |
| --- | --- |
| No copy to the heap | Kafka's producer takes a value only as an array of its exact length. For long alerts the copy triples the publisher's thread, which is still below the producer's own (28 µs) |
| A producer for each group of partitions | It would raise the floor itself, since a broker serves a connection's requests in turn. But each has a buffer of its own, and each must stop at any one's failure |
| A thread for the stream's steps, beside the one that sends | It would take up to half of the publisher's thread. Build it if a quiet run shows that thread busy throughout, which it is at about 0.8 million short alerts a second |
| Store a digest as soon as its exposure is decided | It takes one synced write out of a live exposure's wait. But a topic would then halt for a given-up exposure that was never published |
