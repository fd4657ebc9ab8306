# The figures of release 2.0

This was the manual's page of figures at 3709484, before the pulled feed, chunks and format 3. It is kept for the cases that have not been timed since.
Its `bench` has since been mended, so compare releases by [the runs that timed both](release-3-against-2.md).

A *wait* runs from an exposure's acknowledgment until the slowest subscriber holds 99% of its alerts. The promise is 60 s. The
targets here are the project's own, and far tighter. [Tools](../docs/reference/tools.md#bench) describes the cases, and how a run checks what its
subscribers got. A crowded exposure has 400,000 detections and 850 MB of alerts, or 4.2 GB in year ten.

Separate machines are virtual, with 8 AMD EPYC cores and HTTPS. Their processors differ twofold, and their links carry 40 to 400 MB/s, or
under 100 with small packets. Each row is one run, at commit `ef03a93` unless it names another.

## Far links

The link has a round trip of 150 ms, 1 Gbit/s, packets of 1,500 bytes and 0.01% loss. Three nodes have the
[shipped kernel settings](../docs/operators/deploying.md#1-install), so BBR, and the subscriber has stock ones. Exposures are crowded, warm and 30 s apart.

```
./skytile load bench crowded --seed 23 --settings node.properties       # on each node
./skytile bench crowded --seed 23 --after-exposure 0 --url URL,... --mirror-url http://127.0.0.1:7800 --interval 30 --warm-ups 1
```

Where `bench` runs beside the mirror it hears the acknowledgment 0.075 s late, and that is added.

| subscriber | target | the connections' first exposure | the next ones |
| --- | --- | --- | --- |
| a reader beside a [mirror](../docs/reference/mirrors.md) | 1 s, **missed** | 1.47 s | 1.22, 1.13, 1.11, 1.03, 1.06, 1.02 s |
| the same in year ten | 5 s, **missed once** | 3.7 s | 2.7, 2.8, 2.6, 7.8 s |
| the same from a stock kernel with cubic | 1.5 s at the median of ten | 1.50 s | median 1.38 s, worst 1.70 s |
| beside a mirror of a mirror, both links far | 1.5 s, **missed** | 1.8 s | 6.7, 2.3, 2.0 s |
| Python `batches`, no mirror, 1.1 GB of alerts | 6 s, **missed** | 9.5 s | 8.1, 9.6 s |
| `listen`, no mirror, on an emulated link at `180d0ed`, where plain TCP takes 7.0 s for 531 MB on new connections | 6 s, or 1.1 times plain TCP: **missed** by the first | 8.4 s | 5.6, 5.7 s |
| plain TCP on 8 new connections: the feed's 10 MB; 531 MB | | 1.2 s; 6.8 s | |
| Kafka alone, tuned, with 8 consumers; other machines, at `a8ecaf1` | a quarter of this through a mirror | | 6.8, 8.5, 15.6, 10.6 s |

Kafka is the last stage of [the peer](../docs/reference/tools.md#the-peer), so a mirror is at least six times as fast as that, and a client without one is about even.

Many far subscribers are limited by the test machines' links. These runs have packets of 60,000 bytes, and are of `82c3444`.

| subscribers | target | wait |
| --- | --- | --- |
| 100 with a mirror each, of which 20 are real and 80 only check the feed | | 2.4 to 6.5 s at the nine real mirrors whose check ended in time, over two exposures. The feed took up to 3.5 s |
| 300 in that way | 5 s, **not shown** | Plain TCP takes 9 to 16 s for their 3 GB. The real mirrors got every exposure, but the stand-ins, which never reconnect, timed out |
| 280 stock readers with 1% filters, beside six whole streams | 3 s, **missed** | 17.9, 9.4, 11.5 s, for about 7 GB from three nodes. A near reader waited 1.3 s meanwhile |

## A whole night

[`FarNight`](../docs/reference/tools.md#a-night-on-many-machines) with `--seed 71`: 1,200 exposures with 49 million detections, after a year of visits. They come a second apart, which is
30 times the real pace, except for ten crowded ones in a row at 30 s. Eight nodes have disks of 250 MiB/s and 6,000 operations, and page cache for a third to a half
of their tiles. The node that led at the start freezes at the fifth crowded exposure's acknowledgment, and never returns; no filtered reader is on it. The target is 3 s at the 99th percentile, and 6 s at worst.

| subscribers, all 150 ms away with 0.01% loss | median | 99th percentile | worst | median of the crowded |
| --- | --- | --- | --- | --- |
| 280 stock readers with filters, packets of 60,000 bytes | 1.3 s | 4.5 s | 8.5 s | 5.8 s |
| 18 mirrors with warm fields, packets of 1,500 bytes | 1.2 s | 5.7 s | 20.5 s | 9.0 s |
| 2 mirrors with cold fields on such disks | 2.7 s | 14.3 s | 15.5 s | 6.8 s |
| **all: missed** | 3.7 s | **14.4 s** | **20.5 s** | 9.0 s |

Every stream had the right checksum, and no process held over 3.4 GiB. In that run all mirrors followed one node, whose link was their limit. They now spread
over the nodes, and the night has not been run since. [The journal](far-night.md) has more.

## Cold fields

Three nodes with those disks, and a near subscriber.

| crowded exposure | target | cold | warm |
| --- | --- | --- | --- |
| not announced, `--history all`, at `a8ecaf1` | 4 s | 4.7, 4.9 s; the plain disk takes 3.8 s for a node's third | 3.9, 4.0 s |
| announced 20 s ahead, on other machines | 1.25 times warm | 2.9, 3.1 s | 2.9 s |
| year ten, announced, with long histories only for the objects that are hit | 1.5 times warm | 4.1, 4.4 s | 4.8, 4.4 s |

## Failing machines

[`bench-failover --light`](../docs/internals/health.md#timing-it) at `132e5d0`, with Java and Python subscribers on each of three nodes, counted from the start of a crowded upload.
The usual wait rose from 1.1 to 1.8 s as histories and merges grew. The target is 3 s more than usual.

| each node in turn, the leader too | the slowest subscriber |
| --- | --- |
| frozen | 3.8, 3.2, 2.9 s |
| cut off | 3.8, 3.5, 2.9 s |
| killed | 2.8, 2.4, 3.5 s |
| without power | 3.0, 3.4, 3.9 s, and 4.7 s once as a node returned |

At `0717082` a burst of 211 ordinary exposures is published in 9.8 s, and in 11.0 s with a follower on a disk of 2 MiB/s and 20 operations (target 1.25 times).
[Promises](../docs/reference/promises.md#with-a-slow-follower) covers a majority that needs such a node.

## 100 machines

Machines of 4 cores, or 8 for the five voters, hold 10 billion objects and 3.6 million exposures in at most 3.5 GiB each. Twenty more hold 300 filtered subscribers and one
whole stream in 40 parts. A wait is the slowest machine's, and a typical one takes about 0.6 times that.

```
./skytile load bench crowded --seed 11 --grid-objects 10000000000 --empty-exposures 3590463 --settings node.properties
./skytile bench crowded --seed 11 --url URL,... --after-exposure 3600000 --interval 4 --full 0 --filtered 300 --parts 40 --clients 20 --client I
```

| exposure | target | wait |
| --- | --- | --- |
| ordinary | 0.3 s, **missed** | 0.47, 0.43, 0.56, 0.58 s |
| crowded | 1 s, **missed** | 2.3, 2.1, 2.0 s |
| crowded, and a voter that does not lead freezes for good | 4 s | 3.0 s |

Release 1.1 took 0.2, 1.0 and 1.3 s with 2 billion objects. Among 1,000 simulated nodes the leader's control thread is 12% to 32% busy, without Raft and TLS.

## One machine

Three nodes with three synced replicas, and the subscribers, on one idle virtual machine with 32 AMD EPYC cores. Each row gives the median of each of three runs of
`./skytile bench CASE --seed 310` at `82c3444`, in turn with release 1.1. The aim of staying within a tenth of that release is **missed**.

| case | subscribers | target | wait | worst | core-seconds | release 1.1's wait |
| --- | --- | --- | --- | --- | --- | --- |
| `ordinary` | 1 | | 0.153, 0.158, 0.140 s | 0.20 s | 1.1 to 1.3 | 0.140, 0.105, 0.109 s |
| `crowded` | 1 | 0.5 s, **missed** | 0.73, 0.72, 0.79 s | 0.90 s | 7.4 to 8.0 | 0.74, 0.60, 0.60 s |
| `crowded --full 20 --filtered 280 --exposures 3` | 300 | 1 s, **missed** | 1.71, 1.71, 1.68 s | 1.89 s | 32 | 1.46, 1.40, 1.35 s |

The difference is in unpacking light curves and building alerts; [the journal](fan-out.md) has the profile. These are single runs at `8c06762`:

| case | target | measured |
| --- | --- | --- |
| `crowded --backlog 120`, until all are published | 15 s, **missed** | 43 s |
| `returning` on 9 cores, until all have caught up | 7.5 s, **missed** | 10.7 s. With `--away 0`, 15.4 s, and the subscriber that stayed waited 17.5 s |
| `returning --exposures 42 --meanwhile 2 --spread --interval 30 --scale 0.3` | 2 minutes at full size | 22 s, and the one that stayed waited 1.5 to 1.7 s |
| `slow-readers --scale 0.3 --interval 30 --exposures 3`, at `180d0ed`: built over delivered | 1.3 times | 1.05 times |
| the same: the fast subscriber, against its wait alone | 1.25 times, **missed** | 1.34 against 0.68 s |
| `json`, 16 streams against one | 2 times, **missed** | 18.8 against 5.6 s |
| `object-replay` | 0.2 s | 0.075 s |

## Storage

A detection with a long history takes 30.4 bytes of a replica's disk, after merging and without the exposure files (target 32).
[Storage](../docs/internals/storage.md) says how to measure it. The rest of this section is arithmetic.

Ten years of 50 million detections a night are 5.5 TB. A mirror holds them once, as does each of three nodes, and each of 100 nodes holds 165 GB.
Add [the register](../docs/internals/register.md) to each. A crowded field is then 19 GB. To have it warm 20 s after its pointing, each of three nodes must read 320 MB/s and cache 6.4 GB,
and a mirror needs three times both.

## Other interfaces

On a busy 32-core machine.

| job | measured | method |
| --- | --- | --- |
| 10,000 light curves as Parquet (target 1 s); 100,000 | 0.42 to 0.94 s; 2.1 to 3.3 s | `POST /v1/light-curves`, warm |
| a crowded exposure into Parquet, by `python/examples/to_parquet.py`, with recipe 1 (target 4 s) | 3.4, 3.6, 2.6 s | [Arrow](arrow-streams.md) |
| Kafka, to one consumer through the embedded brokers, which sync, with recipe 1; medians of three runs | ordinary 0.48, 0.40, 0.47 s; crowded 2.8, 1.8, 3.3 s | [Kafka](kafka-without-transactions.md) |

Single look-ups, backups, and the comparison with PostgreSQL and Q3C themselves have [figures only for release 1.1](figures-of-release-1.1.md).
