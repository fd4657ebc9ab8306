# The peer

## The problem

A wait of 0.7 s means little until it stands beside what a survey would deploy otherwise: PostgreSQL
with Q3C for matching and histories, feeding Kafka. The target is 4 times its speed with one subscriber, in
both wait and core-seconds. A slow peer would meet that target for us, so the work was to make it fast.

**We meet the target in core-seconds (5 and 6.5 times), and miss it in wait (1.2 and 1.5 times).**

## The set-up

PostgreSQL 15.18 and Q3C 2.0.0 from Debian, three Kafka 4.4.0 brokers, and a Java driver, on one machine.
The exposures, filters and alert encoder are skytile's own, so the load is the same for the same seed.

- The driver sorts an exposure by place and gives each of 32 connections one run of it. A connection takes 400
  detections at a time: a `q3c_join` on a clustered index, one query for the histories, and then the
  alerts go to Kafka while it takes the next 400. Values are binary and statements are prepared.
- A light curve is encoded detections, about 1 KiB to a row, which an append lengthens in place.
- 12 idempotent producers write 12 partitions in batches of 1 MB, with three replicas and `acks=all`.
  Kafka cannot filter, so the driver fills one more topic for each filter.
- A timed subscriber sends raw fetches, counts by batch headers and checks CRC32C, as cheaply as ours does.
- The clock starts with the exposure in the driver's memory. Core-seconds are the servers' and the driver's, up to
  the commit, less the subscribers' threads.
- Afterwards Kafka's own consumer reads the topic again. Each detection must have one alert, with a
  history equal byte for byte to a catalog kept in memory, and each filter must have passed the right number.

Where there was a choice, the peer got the benefit:

| | the peer | skytile |
| --- | --- | --- |
| saving | one copy, after the subscribers have their alerts | three synced copies |
| core-seconds for receiving and parsing the upload | none | counted |
| upkeep | vacuum off the clock, no checkpoint since the last visit, freshly clustered tables | whatever falls in the window |
| memory | 12 GiB of buffers, 12 GiB for the driver, 1 GiB a broker | 4 GiB a node |
| one subscriber | three connections and threads, in no overall order | one of each, in a fixed order |
| matching | the nearest object, taken or not | one to one, with twins |

One thing goes against it: topics are new for each exposure, to spare the disk, though they are opened before the clock starts.
Its matching gives another object than ours to 0.005% of ordinary detections and 0.051% of crowded ones, from the
same catalog. This load plants no twins, so real data would differ more.

## What I tried

On the development machine, which other work kept at a load of 45 to 60, with ordinary exposures:

| change | wait s | core-s |
| --- | --- | --- |
| first version, cold JVMs | 0.94 | 5.8 |
| a rehearsal, new producers with the new topics, and waiting for quiet before the clock | 0.30 | 4.2 |
| the same in three runs at once: a row for each detection / 1 KiB rows / 2 KiB rows and 6 partitions | 0.32 / 0.23 / 0.34 | 4.1 / 3.9 / 4.1 |
| chunks of 200, with 12 / 24 / 48 partitions | 0.65 / 0.60 / 0.46 | 4.3 / 4.1 / 5.7 |

The first version was unfair: it timed the brokers' compilers, and producers that kept asking after deleted topics.
The other waits were mostly noise, so I took three tunings to a quiet machine. I had expected rows of 1 KiB to beat
a row for each detection clearly, with 3 index entries to read in place of 60. PostgreSQL's core-seconds came out
the same (19.0 and 19.5). I did not profile why.

## One subscriber

A quiet 32-core AMD EPYC virtual machine, commit 4e376f2, seed 7, the two sides in turn. Each figure is the median of 5 ordinary
or 3 crowded exposures, as wait in seconds (core-seconds). Alerts were 2,173 and about 2,110 bytes on both sides, and every check passed.

| run | ordinary | crowded |
| --- | --- | --- |
| skytile, 1 | 0.119 (0.81) | 0.863 (6.3) |
| skytile, 2 | 0.124 (0.86) | 0.688 (5.1) |
| skytile, 3 | 0.119 (0.89) | 0.728 (4.8) |
| peer as above | 0.145 (4.31) | 1.101 (35.3) |
| peer, a row for each detection under a covering index, 24 partitions and producers, chunks of 200 | 0.152 (4.28) | 1.077 (34.8) |
| peer, 2 KiB rows, 6 partitions and producers, 24 connections | 0.165 (4.27) | 1.298 (33.2) |
| **the peer's best over our median: wait** | **1.2, missed** | **1.5, missed** |
| **the same: core-seconds** | **5.0, met** | **6.5, met** |

A crowded exposure costs the peer 19 core-seconds in PostgreSQL, 11 in Kafka and 5 in the driver, and it commits after about 2 s.
Our first counted crowded exposure was the slowest in every run, at 0.84 to 2.28 s, where the peer's worst was 1.34 s.

The peer is nearly as quick because it keeps more cores busy: we spend 5 core-seconds in 0.73 s, which is 7 cores
of 32. Four times its speed would be 0.27 s for 844 MB down one connection, or 3.1 GB/s with no time left for matching.

## More subscribers

Our side is from the same kind of quiet machine, at commit d8139e6. The peer's three runs there failed to start,
because a port that its brokers took had just become reserved, and I had not run its smoke test on that commit.
So its figures are from the loaded development machine, and **no ratio can be taken from this table**.

| full + filtered | skytile, ordinary | skytile, crowded | peer, ordinary (loaded) | peer, crowded (loaded) |
| --- | --- | --- | --- | --- |
| 20 | 0.171 (3.3) | 1.10 (20.8) | 0.30 (6.6) | not measured |
| 20 + 280 | 0.242 (5.0) | 2.23 (37.2) | 1.04 (24), one exposure | 7.6 (85), one exposure, seed 1 |
| 300 | 1.61 (24.2) | 14.8 (227) | 0.98 (13.9) | not measured |

Even so, **with 300 full subscribers the peer on a loaded machine beat us on a quiet one**, in both figures, and with
slightly longer histories. The likely reason, which I did not test: Kafka sends from the page cache with `sendfile`, while we
copy every byte into each socket. With filters, the peer has to store and replicate each filter's alerts again.

## To repeat it

```
./skytile bench ordinary crowded --seed 7 --full 20 --filtered 280
scripts/peer-bench ordinary crowded --seed 7 --subscribers 20+280
```

The peer needs about 40 GiB of memory and 20 GB of disk. The runs above gave it `--rehearsal 800000`.
