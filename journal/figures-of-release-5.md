# The figures of release 5

These are the runs behind [Performance](../docs/performance.md), with those that failed. 4.1.0 is b7bab1fc.

## The method

Unless a section says otherwise, each series had a new virtual machine of 32 AMD EPYC threads to itself, and the two releases took turns, 4.1.0 first. Its host had other tenants. *Stolen* is the core-seconds that the host took during the timed part, by `/proc/stat`.

Release 5's `bench` drove both releases, through `--build`. To fit the runs into the time, our copy of it had three small patches, which are not kept: it could play a second paced run with `--kill leader` on the same cluster, play several audiences on one loaded crowded field, and leave the verifier out of a crowded run.
Every run of `bench` that gives a wait or a rate compared each subscriber with the plain stream, and all were right. *Verified* means that the verifier saw exposures too. Where a table has the collector's figures, the nodes ran with `-Xlog:gc`.

## Why a backlog is slower than in 4.1.0

We [had suspected](a-row-from-upload-to-reader.md#beside-410-in-turn) the bound on the young generation, and the fixed threshold for marking. **Neither is the cause.** These are single runs of `bench rate --exposures 30 --shape 3x8 --verify 0` at 7930d3a8. Collections are those of all three nodes.

| build | rows a second | core-µs a row | full collections; their pauses | the collector's core-seconds |
| --- | --- | --- | --- | --- |
| 4.1.0 | 1,074,000 | 19.0 | 3; 0.4 s | 36 |
| 4.1.0 | 1,101,000 | 16.5 | 5; 0.6 s | 34 |
| release 5 | 851,000 | 22.4 | 31; 3.9 s | 61 |
| without the bound | 889,000 | 21.7 | 25; 3.1 s | 58 |
| with the adaptive threshold | 846,000 | 22.5 | 30; 3.9 s | 64 |

**The heap is too full.** After a young collection, both releases hold about 1,600 of their 2,048 MiB, and half of that is garbage that outlived two collections. Dumps in mid-run had 717 MiB alive in 4.1.0, and 824 and 921 in release 5.
What is new is about 130 MiB of head pages, 90 of walked alerts and 30 of stored hits, all of which live for a second or two. So release 5 tips over into full collections where 4.1.0 just does not.
The collector is about half of the extra cost. Most of the rest is in the threads of delivery, which make the heads: 79 core-seconds for 57 and 66.

We tried these settings, once each and unchecked, on a day when the host was restless. Two more runs, of the usual settings and of regions of 32 MiB, lost hundreds of core-seconds to the host and were cut off.

| setting | seconds for the backlog | full collections | the collector's core-seconds |
| --- | --- | --- | --- |
| six marking threads | 14.5 | 17 | 56 |
| all old regions in one mixed collection | 15.8 | 38 | 68 |
| both, and marking from 35% | 17.1 | 40 | 76 |
| a young generation of at least 512 MiB (43 stolen) | 21.9 | 48 | 72 |
| a fixed one of 682 MiB, and promotion after eight collections (15 stolen) | 15.1 | 54 | 64 |
| the parallel collector | 20.8 | 130 | 87 |
| **regions of 4 MiB,** for 16 | 12.8 | 14 | 45 |

A heap of 4 GiB, with the limit on direct memory left as it was, made streams fail and was cut off. The caches are sized from the heap, so that was our mistake, and says nothing of a larger `memory-mib`.

Small regions won, probably since an exposure's columns then lie outside the young generation and are never copied. In three pairs at fe0897e7 the backlog took 12.1, 17.5 and 15.4 s with them, and 13.6, 18.9 and 14.8 s without. The threads that pause took 34, 26 and 33 core-seconds, for 39, 36 and 44.
**We did not adopt them.** The gain is less than the spread of the runs, [small regions have lost before](streaming.md#the-collector), and the runs under faults and with the largest exposures had 16 MiB. `java-options=-XX:G1HeapRegionSize=4m` gives them. The better cure is to keep head pages and walked alerts outside the heap.

A lone crowded exposure (`paced --detections 400000 --per-second 0.5 --seconds 12 --filtered 0 --mean-history 4`) has no full collection, and pauses for about 30 ms a node and exposure. Its median and worst waits were 0.60 and 0.67 s, for 0.50 and 0.60 in 4.1.0. With small regions they were 0.57 and 0.73, and 0.65 and 0.81. **It still waits a fifth to a third longer than in 4.1.0.**

## The uneven subscribers and the backlog

Release 5 is here fe0897e7 **with regions of 4 MiB,** since we then expected to adopt them. It also lacks "Wake a stream when its waiting chunk is begun".
The load is `paced --shape 3x8 --history hit --seconds 16 --patience 60`. Sixty more exposures then went to new subscribers, and the leader was killed halfway. So that second run's field was warm.

| run | wait: median; 99th percentile, s | core-seconds | stolen | the leader dies: median; 99th percentile, s | stolen |
| --- | --- | --- | --- | --- | --- |
| 4.1.0 | 36.3; 41.7 | 1,074 | 8 | 49.9; 54.2 | 2 |
| release 5 | 0.77; 1.69 | 303 | 0 | 13.7; 15.1 | 0 |
| 4.1.0 | 37.9; 43.4 | 1,120 | 7 | 63.1; 67.2 | 19 |
| release 5 | 5.30; 5.72 | 301 | 36 | 9.8; 11.7 | 56 |
| 4.1.0 | 37.8; 42.8 | 1,082 | 9 | 45.2; 49.5 | 0 |
| release 5, with one exposure of each run verified | 1.02; 1.66 | 300 | 23 | 9.7; 12.2 | 2 |

With 80 exposures, the 99th percentile is the worst. After each death, both releases refused 1,500 to 1,700 attempts to resume, and took every subscriber in the end.
An earlier run at 7930d3a8, from which the host took 246 core-seconds, waited 24.7 and 26.8 s.

| `rate --exposures 30 --shape 3x8` | published a second | delivered a second | core-µs a row | stolen |
| --- | --- | --- | --- | --- |
| 4.1.0 | 1,950,000 | 955,000 | 18.1 | 0 |
| release 5 | 1,713,000 | 990,000 | 20.6 | 0 |
| 4.1.0 | 2,086,000 | 1,065,000 | 16.7 | 0 |
| release 5 | 1,362,000 | 685,000 | 23.7 | 58 |
| 4.1.0 | 1,974,000 | 960,000 | 18.0 | 12 |
| release 5 | 1,570,000 | 778,000 | 23.0 | 0 |

Right after each of those, release 5 with its own regions delivered 880,000, 634,000 and 811,000 a second. Those three are by timestamps, and were not checked.

One more run of the uneven subscribers, at 4ef89299 with its own settings and with the stream's waking, waited **0.76 and 1.07 s**, for 302 core-seconds, of which 4 were stolen. There was no time to repeat it, or to kill its leader. No backlog was verified.

The sections below are all of 4ef89299. It lacks "Read late streams' light histories where they are wanted" and "Read an announced field once again".

## The steady load

This is the Python load of [release 4](growth-at-full-size.md#the-last-figures), for 20 s after 1,667 visits: 20,000 detections five times a second, to eight parts and 5,000 filters on 3x8. Each run sent 101 GB. Its readers count alerts and replay a few filters, and do not verify.

| pair | 4.1.0: median; 99th percentile, s; busy cores | release 5 | stolen |
| --- | --- | --- | --- |
| 1 | 0.59; 0.73; 11.2 | 0.61; **1.14**; 10.7 | 3; 7 |
| 2 | 0.58; 0.66; 10.3 | 0.58; 0.71; 9.5 | 1; 1 |
| 3 | 0.57; 0.68; 10.4 | 0.58; 0.66; 9.4 | 0; 2 |

## A crowded exposure

Each run loaded `crowded --history hit` once, on three nodes that shared the 32 cores with their readers. The audiences followed in this order, each with one warm-up and three exposures. **None was verified,** for want of time. A cell has the median wait, the worst, and the median core-seconds. Next to nothing was stolen.

| audience | pair | 4.1.0 | release 5 |
| --- | --- | --- | --- |
| `--announce 4` | 1 | 0.72; 0.79; 6.1 | 0.88; 1.02; 7.7 |
| | 2 | 0.78; 0.85; 6.5 | 0.83; 0.93; 7.3 |
| | 3 | 0.72; 0.73; 6.0 | 0.92; 0.98; 7.8 |
| `--full 0 --parts 8` | 1 | 0.44; 0.46; 7.8 | 0.78; 0.82; 9.1 |
| | 2 | 0.46; 0.49; 7.4 | 0.71; 0.73; 8.4 |
| | 3 | 0.42; 0.43; 6.9 | 0.72; 0.75; 8.7 |
| `--announce 4 --full 20 --filtered 280` | 1 | 1.82; 1.82; 35 | 3.74; 3.93; 62 |
| | 2 | 1.83; 1.90; 36 | 3.83; 4.08; 63 |
| | 3 | 1.76; 1.80; 34 | 3.43; 3.72; 55 |
| one reader, with no pointing | 2 | | 1.31; 1.55; 12.2 |

Plain sockets needed 0.31 to 0.43 s, 0.09 to 0.11 s and 0.91 to 0.99 s for the three audiences.
**Release 5 loses every pair, and takes twice as long for 300 subscribers.** We found that in the last hour, and have no profile. A guess is that 0.85 GB of alerts do not fit the spool's 640 MiB, so that readers who drift apart need files or the store.
[Release 4's lesson](growth-at-full-size.md#the-plain-cases-had-got-slower) was to time the old loads from the first day of a rewrite, and we learnt it again.

## The peer

Each ran once, right after or before ours on the same machine, and passed its check.

| command | the peer | release 5 | ratio | aim |
| --- | --- | --- | --- | --- |
| `peer-bench crowded --history hit --rehearsal 800000 --fetchers 4 --warm-ups 1 --exposures 3` | 1.15, 0.99, 1.05 s; 34 core-seconds | 1.31 s on one connection | **0.8** | 3 |
| | | 0.71 s in eight parts | **1.5** | 5 |
| `peer-bench rate --seed 33 --rehearsal 800000 --warm-ups 8 --exposures 20 --connections 64`, and `bench rate --seed 33 --backlog 6 --exposures 20 --verify 0` | 309,000 a second, at 59 core-µs, with 49 stolen | 1,050,000, at 23 | **3.4** | 5 |

All three aims are missed, and the first two by more than [in release 4](peer.md#the-sustained-rate-and-more-connections). That run had every object's history and a worse host, where the peer took 1.79 s. Our single connection came last of its run, with histories a fifth longer than the peer's, and the peer had twelve.

## On the shared machine

These had cores set aside on the development machine, but the whole test suite ran on them too, at loads of 90 to 570. So they are upper bounds, and weak ones.

**The first version.** `bench ordinary --history hit --seed 310` ran on eight cores, in turn with `first-end-to-end` (4f4e8b6c). Each used its own `bench`, and all six runs were verified. Today's load also has coverage.

| pair | the first version: median; worst wait, s; core-seconds | release 5 |
| --- | --- | --- |
| 1 | 0.16; 0.29; 1.1 | 0.21; 0.54; 1.5 |
| 2 | 1.02; 2.23; 1.8 | 1.50; 2.78; 2.8 |
| 3 | 0.22; 0.31; 0.8 | 0.66; 1.09; 1.5 |

So a lone ordinary exposure is no quicker than in the first build that ran, and was slower in each pair.

**A lost site.** [The rig of three sites](three-sites.md) had six nodes on twelve cores, and twenty exposures of 5,000 rows a second. It cut off a site without the leader, let it return, and then did the same to the leader's.

| run | the longest wait: without the leader; the leader's site | every node's replay had the live bytes |
| --- | --- | --- |
| 4.1.0 | 3.4; 3.4 s | yes |
| 4.1.0 | 10.1; 4.0 s | yes |
| 4.1.0 | it fell far behind, and was stopped after seven minutes | not reached |
| release 5 | its subscriber had not caught up 40 s after either loss, and it was stopped after 200 s | not reached |

Three earlier runs of release 5 ended before their first fault, since the rig could not read the new names of exposure files. We took that count out of our copy. A fifth took 56 s to start, and we stopped it.
On the quiet machine, one run of 4.1.0 failed at its end, since we had not let the last site return. So those runs gave no figure for release 5. A last try at 3c1f76b6 had the machine of 32 threads, but its host withheld 2,300 core-seconds, and it was stopped after 135 s. Scattered readers were not timed again either.

## The leader's site, on a quiet machine

In the end the same load ran on 32 cores of its own, at 6634c9da and in turn with 4.1.0: `SMALL=5000 RATE=20 sites.py 6 fail:near:a:cut-a:back`. Only the leader's site was cut off. Every replay matched, and our copy of the rig did not count missing files.

| the longest wait, s | 4.1.0 | release 5 |
| --- | --- | --- |
| for alerts, at the loss | 4.3, 3.5, 3.6 | 10.0, 8.0, 4.1 |
| for an acknowledgment | 4.0, 2.9, 3.1 | 9.8, 5.5, 3.8 |
| for alerts, at the return | 1.0, 0.9, 0.7 | 2.4, 1.5, 0.8 |

The runs are not alike. In release 5's two slow ones, and in no other, the rig froze a leader about 6 s before the cut, and 43 shards were then catching up. The processors also waited 4 to 147 s for the host. **The aim of 3 s is missed,** and release 5 was slower in each pair.
