# The figures of release 1.1

This was the manual's page of figures at 32173e9, before packed light curves, recipe 2, exposure files and mirrors. It is kept for
the cases that have not been timed since, and as the baseline for them.

A *wait* runs from an exposure's acknowledgment until the slowest subscriber holds 99% of its alerts. The promise is
60 s. The targets below are the project's own, and far tighter. [Tools](../docs/reference/tools.md#bench) describes the cases, and how
each run checks what its subscribers got.

There are two 32-core AMD EPYC virtual machines, each with one virtual disk. One runs three nodes with three synced
replicas, and all the clients too. The *idle* one has processors of `cpu family` 25, and nothing else works on it. The *shared*
one has the newer family 26 and 125 GiB of memory, and builds and tests keep it at a load of 10 or more. The processors behind
some rows of "Storage" and "Other interfaces" were not recorded.

## One machine

Each row is `./skytile bench` with the arguments shown, and gives each run's median, then the worst exposure of all runs.
Every run passes its check. `MANY` stands for `--full 20 --filtered 280`; other rows have one subscriber. *Sockets* is what
plain loopback sockets take for the same bytes, just after each run.

### Idle

At commit `ab2362f` with seeds 41 to 43, or where marked † at `c28b2a9` with seed 84, and ‡ at `f495e38` with seed 81. A run times three to five exposures, after
at most three warm-ups.

| arguments | target | median of each run | worst | sockets | verdict |
| --- | --- | --- | --- | --- | --- |
| `ordinary` † | | 0.097, 0.103, 0.115 s | 0.13 s | 0.02 to 0.03 s | |
| `ordinary MANY` ‡ | 0.2 s | 0.192, 0.184, 0.188 s | 0.21 s | 0.09 to 0.10 s | met, but not by the worst |
| `crowded MANY` ‡ | 1 s | 1.35, 1.42, 1.36 s | 1.45 s | 0.73 to 0.83 s | **missed** |
| `crowded` † | 0.5 s | 0.54, 0.55, 0.60 s | 0.62 s | 0.16 to 0.23 s | **missed** |
| the same, processor time of all nodes | 6 core-seconds | 4.5, 4.6, 5.0 | | | met |
| `ordinary` †, upload | 0.1 s | 0.037, 0.039, 0.038 s | | | met |
| `crowded` †, upload | 0.3 s | 0.13, 0.15, 0.19 s | | | met |
| `ordinary --cold`, reading 440 MB | 0.5 s | 0.29, 0.24 s | 0.29 s | | met |
| `crowded --cold`, reading 4.9 GB | 3 s | 2.07, 1.99, 2.22 s | 2.45 s | | met |
| `year-ten --cold`, reading 1.1 GB | 1 s | 0.57, 0.74, 0.57 s | 0.75 s | | met |
| `crowded --kill leader` | 3 s more than usual | 0.82, 0.71, 0.82 s | 1.91 s | | met |
| `crowded --pause leader` | the same | 0.77, 0.80, 0.65 s | 1.84 s | | met |
| `crowded --kill other`, at `baefcda` | 0.5 s more than usual | 0.69 s | 0.72 s | | met |
| `deep` | 0.5 s | 0.46, 0.35, 0.47 s | 0.52 s | 0.20 to 0.21 s | met, but not by the worst |
| memory of a node, page cache aside | 4 GiB | 3.2 to 3.7 GiB | 3.67 GiB | | met |

- A fault is tried at three moments in each run. `--cold` empties this machine's page cache, but not its host's.
- 300 full subscribers (target: 1.2 times plain sockets) are in [the peer's table](#against-postgresql-q3c-and-kafka): 1.13 times, met.

### Shared

At commit `baeb2b5` on 30 cores, with seeds 101 to 103, or 104 for a single run. Rows marked ‡ are at `8a04998` with seed 94, and † at `baefcda` with
seeds 51 to 55.

| arguments | target | median of each run | worst | sockets | verdict |
| --- | --- | --- | --- | --- | --- |
| `ordinary` | | 0.081, 0.082, 0.074 s | 0.10 s | 0.03 to 0.04 s | |
| `ordinary MANY` | 0.2 s | 0.189, 0.185, 0.180 s | 0.22 s | 0.08 to 0.09 s | met, but not by the worst |
| `crowded MANY` | 1 s | 1.26, 1.19, 1.25 s | 1.33 s | 0.65 to 0.68 s | **missed** |
| `crowded` | 0.5 s | 0.60, 0.56, 0.52 s | 0.74 s | 0.23 to 0.34 s | **missed** |
| `crowded --kill leader` | 3 s more than usual | 0.72 s | 1.54 s | | met |
| `crowded --pause leader` ‡ | the same | 0.43 s | 1.30 s | | met |
| `crowded --kill other` ‡ | 0.5 s more than usual | 0.48 s | 0.55 s | | met |
| `crowded --pause other` † | the same | 0.37 s | 0.43 s | | met |
| `deep` † | 0.5 s | 0.30, 0.29, 0.27 s | 0.31 s | 0.19 to 0.21 s | met |
| `backlog` | 3 s | 2.09, 2.01, 2.06 s in all | | | met |
| `sustained` | 500,000 detections a second | 758,000, 797,000, 714,000 | | | met |
| `ordinary --extra-objects 20000000` †: 100 times the catalog | no growth | 0.055 s | 0.09 s | | met |
| `year-ten` †: 4.9 times the bytes | growth only with the bytes | 0.18 s, or 3 times | 0.19 s | | met |
| `crowded --set https=true` † | | 0.55 s | 0.65 s | | |

This machine's speed follows its host's other work: [`crowded MANY` has also run in 0.6 s](socket-floor.md#the-rest-of-300-subscribers-time).

### What limits the misses

With one subscriber, three quarters of a wait is one connection, whose thread is copying in the kernel; a stream read in three
parts halves it. With 300, the processors are the limit. Sockets alone take over half of the time, and each of the three nodes
also builds the whole exposure and runs its filters. [The journal](socket-floor.md) has the profile and what was tried.

### Against the first version

Commit `4f4e8b6`, the first that ran end to end, in turn with the † runs above:

| case | the first version's medians | how many times as long as today |
| --- | --- | --- |
| ordinary, wait | 0.285, 0.167, 0.158 s | 1.6 |
| ordinary, core-seconds | 1.82, 1.07, 1.10 | 1.5 |
| crowded, wait | 1.29, 0.94, 0.91 s | 1.7 |
| crowded, core-seconds | 5.4, 5.2, 5.6 | 1.2 |

### Against PostgreSQL, Q3C and Kafka

`./skytile bench` and `scripts/peer-bench` in turn, idle (`cpu family` 25), at commit `0a0eb87`, on the same exposures with
`--seed 33`. Each figure is the median of three runs' medians, and every run passes its check. A ratio is the peer's figure over
ours. The target is 4 with one subscriber: it is **missed in wait**, and met in core-seconds.

| case | full subscribers | wait: ours, the peer's | ratio | core-seconds: ours, the peer's | ratio | plain sockets |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary | 1 | 0.090, 0.149 s | 1.7, **missed** | 0.64, 4.3 | 6.7, met | 0.025 s |
| crowded | 1 | 0.60, 1.13 s | 1.9, **missed** | 4.6, 34 | 7.5, met | 0.25 s |
| ordinary | 1, on three connections | 0.066, 0.149 s | 2.3 | 0.71, 4.3 | 6.0 | |
| crowded | 1, on three connections | 0.31, 1.13 s | 3.6 | 5.5, 34 | 6.1 | |
| ordinary | 20 | 0.155, 0.230 s | 1.5 | 2.6, 6.5 | 2.5 | 0.092 s |
| crowded | 20 | 1.19, 1.84 s | 1.5 | 22, 44 | 2.0 | 0.76 s |
| ordinary | 300 | 1.43, 1.29 s | 0.90 | 25, 18 | 0.71 | 1.29 s |
| crowded | 300, one exposure a run | 12.7, 11.9 s | 0.93 | 229, 166 | 0.73 | 11.2 s |

- The waits that would meet the target are 0.037 and 0.28 s. That is 1.5 and 1.1 times what one plain socket takes for the same bytes.
- The peer's subscribers always read on three connections. Ours read on one, except in the two rows with `--full 0 --parts 3`.
- With 300 full subscribers **the peer is faster**, and uses less processor time.

[The journal](peer.md) has the peer's set-up, the full commands and every run.

## A whole night

One run at commit `8a04998`, on 30 cores of the shared machine, at a load of 12 to 96:

```
./skytile bench night --cold --kill leader --interval 0.5 --seed 63
```

After six months of history and a restart with a cold cache, 1,200 exposures with 49.6 million detections go to 20 full and 280
filtered subscribers in ten minutes, which is 60 times real speed. The leader is killed at the acknowledgment of a crowded
exposure, and stays dead. All processes are in one memory cgroup, whose limit is kept at their own memory plus 1.1 GiB for
each live node. That is all the page cache there is, and a node's tiles grow from about 2 to 4.9 GiB.

| figure | measured |
| --- | --- |
| wait: median, **99th percentile, worst** | 0.28 s, **2.7 s, 3.9 s** |
| the twelve crowded exposures | 1.5 to 3.9 s |
| median of the first and the last 200 exposures, as histories more than double | 0.17 and 0.32 s |
| upload: median, worst | 0.025, 0.96 s |
| memory of the largest node | 3.6 GiB at its peak |
| promises | all kept, for every alert |

![The wait for each exposure of the night](night.svg)

Three nights of 120 exposures on the idle machine, with `--exposures 120 --seed 82` and no limit on memory, have worst waits of
1.6, 1.6 and 1.9 s. The journal says what [little memory](first-whole-night.md) and [the kill](skipping.md) can cost.

## Storage

`StoreBench`, in the tests, on one replica's store; shared.

| figure | target | measured |
| --- | --- | --- |
| disk for a detection, after merging and without the log | 64 bytes | 50.6 to 51.2 bytes |
| write amplification after 2,000 visits | 20 times | 12.3 times what is stored, or 15 times the records alone |

## Other interfaces

All on the shared machine unless a row says idle, and single runs unless it gives a range. The last column has the method.

| job | measured | journal |
| --- | --- | --- |
| `ingest` of 13,637 tiny ZTF exposures (target 30 s) | 6.9 s | [backlog](backlog.md) |
| `ingest --dry-run` of 20 million shuffled rows, 1.06 GB of CSV, on 8 cores | 13.0 to 13.7 s | [sending files](sending-files.md) |
| reading an upload of 400,000 rows | CSV 17 ms, Avro 10 ms | [reading tables](reading-tables.md) |
| an ordinary exposure to one subscriber, as JSON lines (524 MB) | 0.5 s | [streaming](streaming.md) |
| the same as Avro with Zstandard | 0.2 to 0.3 s | the same |
| replay of 61 exposures, 3.75 GB | 2.5 to 2.9 s | the same |
| replay of the 13,637 ZTF exposures | 0.15 s; 0.6 s in a fresh JVM | the same |
| look-ups during ingest with 100 million objects, median and 99th percentile (target 50 ms) | alert 11 and 46 ms, light curve 8 and 28 ms, 1′ cone 9 and 37 ms; one replica, in the page cache | [look-ups](look-ups.md) |
| Kafka, to one consumer through the embedded brokers, which sync; all on 8 cores | medians of three runs: ordinary 0.27, 0.48 and 0.36 s; crowded 1.5, 1.7 and, at a load of 87, 5.3 s. The first crowded one after a start takes 3.0 to 5.9 s | [Kafka](kafka-publisher.md) |
| the Python client, replaying alerts with about 51 earlier detections | 33,000 to 37,000 alerts a second; 140,000 with `history="lazy"`, or 16,000 if every history is then read | [Python](python-client.md) |
| repair of a wiped node with 2.5 GiB, from its start | two runs: 15 and 12 s | [a whole night](first-whole-night.md#two-more-timings-on-the-first-nights-data) |
| `cluster up` until three nodes are warm and ready | idle: 9.2, 9.8 and 7.9 s | [start-up](start-up.md) |
| a rolling restart under load | 18 s, with a worst wait of 0.48 s | the same |
| backup, restore and Parquet export of 32 million detections | 10.9, 6.5 and 26 s | [bulk loading](bulk-loading.md) |
| loading one node's share of 2 billion objects, as one of 100, on 8 cores | 31 s; 81 s for a voter | the same |
| TLS between nodes, on one connection | 1.4 to 1.7 GB/s against 1.6 to 2.3 without; 0.4 core-seconds more a GB | [encryption](transport-and-encryption.md) |

## Separate machines

Virtual machines of 4 cores and 16 GiB, whose processors can differ by a factor of two. Their traffic goes through
tunnels that use those cores, and some links are several times slower than others. The catalog has 20 million objects for
each machine, plus the timed field. The subscribers are 300 filtered ones and one full stream in 40 parts, on further
machines, and together they take about 3 GB of a crowded exposure. Nodes use TLS with each other, and clients plain HTTP
unless a row says HTTPS.

```
./skytile load bench crowded --seed 11 --grid-objects 2000000000 --settings node.properties    # on each node
./skytile bench crowded --seed 11 --url URL,... --after-exposure 1908 --interval 4 --warm-ups 1 \
    --full 0 --filtered 300 --parts 40 --clients 20 --client I                                  # on each client
```

Each row is one run on a new cluster, of five crowded and eight ordinary exposures. A wait is the slowest client's. Every
client checked all that it received, in every run, and found it right.

| machines | objects | client machines | commit | ordinary: median, worst (target 1 s) | crowded (target 3 s) | crowded, the leader destroyed; the next exposure (target 5 s) |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 60 million | 8 | `b61c676` | 0.39, 0.48 s | 2.56, 3.03 s (worst **missed**) | 4.58; 4.23 s |
| 3 others | 60 million | 8 | `3fd3428` | 0.45, 0.53 s | 2.53, 2.66 s | |
| the same, HTTPS | 60 million | 8 | `3fd3428` | | 2.49, 2.71 s | |
| 12 | 240 million | 8 | `e524221` | 0.18, 0.31 s | 1.49, 1.99 s | 1.71; 1.47 s |
| 100 | 2 billion | 20 | `cfe3ea9` | 0.21, 0.31 s | 1.01, 1.30 s | 1.30; 1.51 s |

- The leader's machine was destroyed 0.1 to 0.3 s after the exposure was saved, once in a run, and stayed away for that
  row's ordinary exposures. It served no subscriber in that test, so the figure leaves out a subscriber's noticing and resuming.
- A crowded upload took 0.12 to 0.58 s, and an ordinary one 0.03 to 0.08 s. The largest of the hundred nodes held 3.4 GiB.

The wire alone, on the same machines, is plain TCP that carries 3 GB in equal shares. It is under 3 s everywhere, so no
target is widened for it.

| machines | all to all, three times | one node's share | one client's share | what a node spends on a crowded exposure |
| --- | --- | --- | --- | --- |
| 3 | 2.21, 1.75, 2.19 s | 1.45 s | 0.69 s | not recorded |
| 3 others | 2.42, 1.66, 1.54 s | 1.76 s | 1.13 s | 4.4 to 8.6 core-seconds; 1,000 MB out |
| 12 | 0.88, 0.87, 0.90 s | 0.34 s | 0.62 s | 2.4 core-seconds; 150 MB in, 365 MB out |
| 100 | 0.66, 0.72, 0.47 s | 0.04 s | 0.28 s | 1.0 core-seconds; 28 MB in, 55 MB out |

[The journal](scaling-out.md) says what limits each size, and what 1,000 nodes would need.
