# The figures of release 4

This was the manual's page until release 5, with a few early figures of that release. [Performance](../docs/performance.md) has today's.

A *wait* runs from an exposure's acknowledgment until the slowest subscriber holds 99% of its alerts. The promise is 60 s, and the *aims* below are far stricter.
A crowded exposure has 400,000 detections, and here 0.85 GB of alerts. An ordinary one has a tenth of that. A *floor* is what plain sockets, links or disks need for the same bytes.
These figures are of release 4 unless they say otherwise.
`3x8` is three nodes of eight cores. A figure is one run unless several are given, and **bold** marks a miss.

## A steady load

3x8 gets 100,000 detections a second, and serves one whole stream in eight parts. Waits count from when an exposure was due.

| exposures a second | mean history | filters | median wait | 99th percentile | aim |
| --- | --- | --- | --- | --- | --- |
| 5 | 1,000 | 5,000 | 0.64, 0.60, 0.61 s | 0.75, 0.70, 0.87 s | 1 s |
| 5 | 1,000 | 0 | 0.16 s | 0.24 s | 0.5 s |
| 20 | 144 at first | 5,000 | 0.39 s | **0.52 s** | 0.5 s |
| 1 | 144 | 5,000 | 0.59 s | **0.79 s** | 0.5 s |

In turn with the first row, 3.1.0 refused 1,936 subscribers, and had sent 27 to 30% of the whole stream 15 s after the last upload.
That row uses 11 of the 24 cores for 5 GB/s, where sockets alone need about one. Much of its wait is [turns](small-writes-take-turns.md), which spare the readers.
A history's entry costs **70 core-ns** in the second row. The aim is 25, but sockets, saving and upkeep [alone take 33](cost-of-an-entry.md).

The uneven subscribers of `bench paced` take twice those bytes, some as JSON or compressed. Release 5 needs **17.5 cores** for them, where the aim is 14. [These runs](where-the-time-goes.md) were on 32 threads of an AMD EPYC.

| | 99th percentile | aim |
| --- | --- | --- |
| the first 16 s, with the field's first reading | **2.0, 2.3 and 8.5 s** | 1 s |
| the last 3 s of the two better runs | under 0.9 s | 1 s |
| a node dies | **12 s** | 4 s |

At twice that pace, delivery falls to **a third or a half** of its best rate, and recovers when the uploads end. On a smaller load, 4.1 [kept](bugs/overload-lowers-the-rate.md#twice-the-load) **0.74 to 0.84**. The aim is nine tenths.

## Single exposures

Three nodes and their readers share 32 cores. Each figure is a median of two to five exposures.

| case | wait | floor | aim, in floors | 3.1.0 |
| --- | --- | --- | --- | --- |
| crowded, announced, to one reader | **0.71 s** | 0.31 s | 1.5 | 0.71 s |
| crowded, in eight parts | 0.44, 0.47 s | 0.10 s | | 0.69 s |
| crowded, to 20 whole streams and 280 filters | **1.86 s** | 0.88 s | 1.25 | 1.94 s |
| a quarter of crowded, to 300 whole streams | 3.1 s | 2.8 s | | 2.8 s, with a floor of 2.5 |
| the same to 16 JSON streams of one node | 1.8 s | not timed | | 1.4 s |
| crowded, with no history, to 300 filters on 30 million rows of [catalogues](catalogs.md) (release 5, nine cores) | 1.15 s | 0.99 s with plain filters | 1.2 | |
| ordinary, announced, on one node | 0.12 s | 0.05 s | | 0.11 s |
| ordinary with a history of 320, from a cold disk | 0.52 s | 0.20 s | | 0.44 s |

A crowded exposure's first alert comes after 0.18 s, and [one thread then feeds a lone reader](one-large-exposure.md).

## Cold fields of year ten

These are of release 5. Three nodes with disks of 250 MB/s send a field of 1,000 visits to one whole stream. They share 8 cores, or 12 for a crowded field. [The journal](cold-pipeline.md) has the method.

| case | wait | the disks' limit | aim |
| --- | --- | --- | --- |
| ordinary | **1.3 to 1.5 s** | 1.0 s | 1.2 s |
| the same to narrow filters alone | **1.2 to 1.3 s** | 1.0 s | 0.6 s |
| crowded | 11 s | 9.5 s | 12 s |
| crowded, announced 20 s ahead | **6.5 s** | | 3 s |
| crowded, 30 s apart, with a node dead | 17 to 26 s | 16 s | under 30 s |

A query of the whole sky takes **up to 10 s** while a crowded field is read, or 19 s with a node dead.

## A whole night

3x8 sent 1,200 exposures of cold fields, a second apart, to 20 whole streams and 280 filters, and lost its leader halfway. All got the right alerts, and the median wait was 0.56 s. A 20-minute outage's backlog drained in 32 s.
Outside it, the 99th percentile and the worst wait were both **26 s**, where the aims are 1.5 and 4: the last 43 exposures fell behind when the host took processor time from the two nodes that were left.
The exposure of the loss waited **4.5 s**, of which the leader was frozen for 2. Within the backlog the worst wait was 31 s.
That was the second of two nights. In the first, delivery [collapsed](bugs/whole-night-collapse.md) to a twentieth of its rate for the last eleven minutes. [The journal](whole-night.md) has the method.

With [two billion objects](two-billion-objects.md) on ten machines of eight cores, release 5 sent such a night at forty times its pace, with short histories. The last subscriber waited 1.1 s at the median and 21 s at worst.
The exposure during which the leader's machine was destroyed waited 7 s, and its 17 GB healed in 18 s. In a second night, on hosts that took up to half of the cores, 31 of 300 subscribers [waited up to **415 s**](bugs/late-streams-leave-cores-idle.md).

## Throughput

These are millions of detections a second, from a backlog of crowded exposures with short histories.

| nodes | published | delivered | aim | floor |
| --- | --- | --- | --- | --- |
| 3x8 | 2.6, 2.3 | **1.26, 1.20** | 3 | 7.8 |
| 3x8, with ordinary exposures | 1.8 | **1.21** | 2.5 | |
| 3x2 | 1.12 | 0.44 | | |
| 12x2 | **2.07** | **1.00** | 3 times 3x2 | 4 times |

The cores are the limit, and a delivered row costs 12 to 20 core-µs. [On separate machines](a-backlog-on-twelve-machines.md) of four slower cores, with fields that overlap, single runs delivered these:

| backlog | 3 machines | 12 machines | aim: 3 times | limited by |
| --- | --- | --- | --- | --- |
| ordinary | 0.44 | 1.42 | 3.2 | the slowest machines' cores |
| crowded, four fields | 0.39 | 1.01 | **2.6** | neighbours that are matched in turn |
| crowded, one field | 0.50 | 0.79 | **1.6** | one machine's cores |

## Beside PostgreSQL, Q3C and Kafka

[The peer](../docs/reference/tools.md#the-peer) had the same 32 cores and exposures, and twelve connections to its subscriber. The host took away about a sixth of the processor time in this run.

| case | the peer | skytile | ratio | aim |
| --- | --- | --- | --- | --- |
| crowded, not announced, on one connection | 1.79 s | 0.88 s | **2.0** | 3 |
| the same in eight parts | 1.79 s | 0.47 s | **3.8** | 5 |
| alerts a second, sustained | 320,000 | 1,180,000 | **3.7** | 5 |

## Sites and copies

Six nodes in three sites take 100,000 detections a second. The round trip is 157 ms, with jitter and 0.01% loss.

| case | figure | floor | aim |
| --- | --- | --- | --- |
| upload to acknowledgment; then to the alerts | 0.34 s; 0.18 s | 0.31 s; 0.16 s | 0.34 s; 0.36 s |
| bytes between sites, for each detection | 67 | 64 | 80 |
| the longest wait, when a site without the leader is lost | 2.5 s | 0.5 s | 3 s |
| the same for the leader's site | **4.0 s** | 2.2 s | 3 s |

On three nodes, a loss just after another site's return stopped alerts for 4.6 s. A whole stream that then had to cross the far link fell 52 s behind.

A plain copy of a node with 60 million detections runs at 1,280 MiB/s. Once under way, a restore reaches **54%** of that, a backup **49%**, a move **46%**, a refill **45%** and a mirror's first copy **14%**.
The aim is 60%. Each first needs 3 to 7 s to start, and a live subscriber's median wait grows by up to 1.6 times. A mirror of that size took its first exposure 13 s after `promote`.

## Queries

| case | figure | aim |
| --- | --- | --- |
| a selective question of 103 million objects, on 3x8 | 0.06 to 0.43 s | 2 s |
| the first one after a bulk load, which makes the table | **20 s**; the floor is 6 | 2 s |
| a million whole objects by flux, of 3 million, on 3x2 (release 5) | **3.5 to 4.4 s** | 3 s |
| alerts by id, to 8 clients, on 3x2 once warm (release 5) | 3,100 to 3,300 a second | 3,000 |
| a filter over past alerts, on the detections' own columns | 20 to 23 million rows a second | 20 |
| an export of 48 million detections | **4.7 to 5.4 million** rows a second | 8.75 |
| a live subscriber's wait, under 300 clients' queries | 1.2 to 1.7 times the usual | 2 |

Three declared columns cost the main job 4% more processor time, and a hundred 140% more.

## Release 4.1

Each figure is a run's median wait. The two releases ran in turn.

| case | 4.0.0 | 4.1 |
| --- | --- | --- |
| the steady load's first row | 0.70, 0.66, 0.60 s | 0.62, 0.60, 0.58 s |
| crowded, announced, to one reader | 0.72, 0.71, 0.74 s | 0.84, 0.79, 0.74 s |
| crowded, and the leader dies | 1.80, 1.94, 1.78 s | 1.85, 1.96, 1.92 s |

[The journal](cost-of-the-fixes.md#release-41) has the commands, commits and worst waits. Both whole nights on 4.1 met a shortage of cores, and [**collapsed**](bugs/overload-lowers-the-rate.md#at-full-size). One recovered by itself, with a median wait of 27 s and a worst of 305 s.

## Method

Everything ran on one otherwise idle virtual machine of 32 AMD EPYC cores, with far links made by delaying packets. The figures come from several builds of 4.0.0, unless they name 4.1.
[The journal](growth-at-full-size.md) has the commits, and far worse runs on busy hosts. [Tools](../docs/reference/tools.md#bench) describes the cases.

The first table and the throughput came from Python readers, which count alerts and do not verify them. The uneven subscribers ran without their check. `bench` times the same kinds of load, and checks every subscriber:

```sh
./skytile bench paced --shape 3x8                  # --filtered 0 leaves the whole stream alone
./skytile bench rate --shape 3x2,12x2,3x8
./skytile bench crowded --announce 4 --full 20 --filtered 280
./skytile bench year-ten --cold --history hit
scripts/peer-bench crowded --seed 33 --rehearsal 800000 --fetchers 4
```

This release has not been timed on `crowded-year-ten`, or in copying a store larger than memory.
[Release 3](figures-of-release-3.md) has figures for mirrors on other machines, and [release 2.0](figures-of-release-2.0.md) for 100 machines.
