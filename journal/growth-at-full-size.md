# The new design at full size

Owners, convoys, the index of filters and matching at the owners were each built and profiled at a fraction of the load. This entry has the runs at full size, which said other things.

All ran on an otherwise idle virtual machine of 32 cores, with three nodes of eight cores unless a shape is named. The load came from Python programs on the remaining cores, with a thread for each subscriber. They count alerts, and do not verify them.
Figures are single runs unless three are given. In several runs the host took a tenth or more of the processor time away.

## The sustained rate

Millions of detections a second, over 8 million in exposures of 400,000, read in twelve parts.

| commit | published | delivered | core-µs for each one delivered |
| --- | --- | --- | --- |
| 3.1.0, in turn with the last row | 1.40, 1.38, 1.63 | 0.49, 0.49, 0.50 | 41, 42, 40 |
| b143e81e: the pipeline, matching at the owners, convoys | 2.00 | 0.60 | 34 |
| 0d1bd40e: heads at the owners | 2.04 | 0.78 | 29 |
| 21464cd8: coarser parts, filters of leaves, less allocation | 2.19 | 1.33 | 16 |
| dc666df1 | 2.49, 2.84, 2.49 | 1.13, 1.29, 1.26 | 19, 17, 17 |
| 8ab98f02: parts of whole shards, less allocation | 2.78 | 1.64 | 13 |
| ce9808e6 | 2.65 | 1.47 | 15 |

The aim of 3 million needs 8 core-µs. Of the 16, building took 4.5, the common pool (matching and flushing) 2.6, and collections 1.6. Senders, workers, merges, the compiler and reads of the index took about 1 each.
At b143e81e twelve nodes of two cores published 1.43 times what three did, and delivered 2.3 times. The leader is no longer the limit, but a row costs twice as much to publish there.
Later twelve published 1.66 million and delivered 0.94 (8ab98f02), where three gave 1.06 and 0.48 (ce9808e6). That is 1.6 and 2.0 times. The compiler took a fifth of the twelve's time in so short a run.

## A stare

The wait is the median, and then the 99th percentile, over 12 to 20 s.

| load | commit | filters | wait, s | cores: nodes; readers, of 8 |
| --- | --- | --- | --- | --- |
| 20,000 five times a second, history 1,000 | 0d1bd40e | 0 | 0.33; 2.7 | 17.2; 1.8 |
| | 21464cd8 | 5,000 | 19; 25, and unfinished | 16.8; 5.8 |
| | 5dd63b8c | 5,000 | 12.6; 19.9 | 14.4; 7.1 |
| | 5d67b6c3 | 2,500 | 6.8; 8.7 | 13.7; 4.3 |
| 100,000 once a second, history 144 | 24a9c3e6 | 5,000 | 1.4; 4.0 | 9.8; 5.9 |
| | 3.1.0, in turn with the next row | 2,500 | 16, 16, 9.2; 22, 21, 12, and two unfinished | 17 to 21; 0.6 to 1.0 |
| | 06488682 | 2,500 | 0.78, 0.52, 0.54; 1.7, 0.95, 1.1 | 6.8 to 8.8; 1.3 to 1.6 |
| 5,000 twenty times a second | 0d1bd40e | 2,000 | 0.27; 0.89 | 14.2; 4.7 |
| | 24a9c3e6 | 5,000 | 21; 26 | 10.3; 7.1 |

## What these runs taught

- **Falling behind was a trap.** At 21464cd8 the threads for queries took 193 core-seconds, and those for live delivery 66. Streams that were late had their histories walked, which made them later.
  They now keep their heads. That doubled what the whole stream got, and did not end the wait.
- **The start is cold.** No owner has a state, and no history is hot, until somebody subscribes. Each of the first two exposures then costs about twelve. We take that for the cause of the 2.7 s, and have not shown it.
- **With 5,000 threads the readers nearly fill their cores,** so those rows time the readers too. The row with 2,500 at a history of 1,000 does not: there neither side is full, and the cause was [the cold start](cold-stare.md) and [a full heap](stare-under-pressure.md).
- **A wrong guess.** Delivery cost twice as much here as on the machine where it was profiled, and we looked for locks. That one is Zen 5, and this one was Zen 3 when we looked.

## Reaching the target

Three things stood between those figures and a second: [5,000 readers woken at once](small-writes-take-turns.md), [the cold start](cold-stare.md), and [full collections](stare-under-pressure.md).
Each row is 20,000 detections five times a second, with a history of 1,000 and 5,000 filters, on a cluster that has had no subscriber before.

| state | median wait, s | 99th percentile | first exposure |
| --- | --- | --- | --- |
| turns at 3,500 a second (the host took a tenth) | 14.5 | 19.1 | 8.1 |
| and a rehearsed stare, with primed states | 0.45, 0.53 | 0.93, 6.0 | 0.91, 1.15 |
| the same, while the host took over a quarter | 11.2 | 13.7 | 5.9 |
| and hot histories outside the heap (12 s) | 6.9 | 11.0 | 0.91 |
| and turns at 2,500 (12 s) | 0.65 | 1.6 | 0.69 |
| 0895c88d, with their sprint | 0.59, 0.59, 0.59 | 0.76, 0.93, 0.70 | 0.77, 0.75, 0.70 |

In the last row the nodes used 12 of their 24 cores and the readers 4.2 of 8, for 157 GB. That machine had its cores to itself.
**The margin is thin:** where the host took a good part of them, the first exposure was seconds late, and catching up tipped the readers.

Timed in turn with 3.1.0, on a quiet machine, c705d43c waited 0.58 s at the median in all three runs, and 0.71, 0.69 and 0.69 s at the 99th percentile.
3.1.0 refused 1,936 of the subscribers, and had sent 29 to 30% of the whole stream when its runs were cut off after 40 s.

With a history of 144 and 5,000 filters, at ce9808e6, twenty exposures a second waited 0.40 s, and 0.54 at the 99th percentile. One a second waited 0.76 and 1.2 s, with only six cores busy. The aim for both is 0.5 s.
In the second, the last exposure is nearly always the worst, as the streams end.

## The uneven population still falls behind

`bench paced --shape 3x8 --history hit --verify 0 --seconds 20`, at 36b7e2d6, has the same rate with coverage, histories over 180 days, 20 broad filters, other formats, and slow and returning readers. It takes 189 GB, twice as much as the load above, and eight plain sockets need 16 of its 20 s for that.
Every subscriber got the right alerts. But the whole stream waited 18 s at the median, and narrow filters 30 s. The nodes used 805 core-seconds, where 480 were to be had in time.
The wait was worst in the first quarter, so we suspect the cold start again, and the cost of JSON and deflate. A second run was profiled, while its host took a third of the processor time. The senders' threads used the most: 20 core-seconds in the first 4 s, against 13 for sockets and 11 for building.
Of the samples in Java, cold heads took 18%, rendering 14%, and dealing sheets to filters 8%. Later, heads were decoded again for sheets (8%), and replicas screened for streams that were behind (8%).

## The plain cases had got slower

Everything above timed the new loads. When we at last timed release 3's own cases in turn with it, five had got worse, and no test had noticed. Three nodes shared the 32 cores with their readers, and each figure is one run's median.

| case | 3.1.0 | d5462b74 | mended | cause |
| --- | --- | --- | --- | --- |
| `crowded --announce 4` | 0.71 s | 0.93 | 0.71 (e19ba800, `--history hit`) | [a lock held during writes](one-large-exposure.md) |
| the same with `--full 20 --filtered 280` | 1.94 | 2.56 | 1.86 (b804fffd) | filters ran ahead of the whole streams, so alerts were built 1.4 times |
| `fan-out --scale 0.25` | 2.81 | 3.65 | 3.07 (b804fffd; the floor rose from 2.5 to 2.8) | most bytes were copied |
| `json --scale 0.25` | 1.39 | 2.15 | 2.43 (b804fffd), then 1.77 (e71b970b) | each line was rendered four times, and the first cure made it serial. It now takes 15 core-seconds, where 3.1.0 took 21, and still waits longer |
| `year-ten --cold` | 0.44 | 0.58 | 0.52 (e19ba800) | partly the lock. Probably all heads are also made before a history is sent |
| `ordinary --nodes 1` | 0.112 | 0.121 | | |
| `crowded --mirror --scale 0.5` | 0.47 | 0.47 | | |
| `crowded --full 0 --parts 8` | 0.69 | 0.44 | | |
| `returning --scale 0.5`, until caught up | 2.65 | 2.21 | | |
| `ordinary --full 20 --filtered 280 --kill leader`, worst | 1.23 | 1.52 | | not looked into |

**A rewrite for a new load needs the old loads timed from its first day.** The same goes for the [whole night](whole-night.md), whose first run collapsed.

## The last figures

At 895cc917, in turn with 3.1.0 and for 20 s, the target's load waited 0.64, 0.60 and 0.61 s at the median, and 0.75, 0.70 and 0.87 at the 99th percentile. The worst were 0.77, 0.71 and 1.00 s, and the host took 7% in the third.
The nodes used 10.2 to 11.6 cores. 3.1.0 used 21, refused 1,936 subscribers, and sent 27 to 30% of the whole stream.

At e71b970b, in single runs, the same load without filters waited 0.16 s, and 0.24 at the 99th percentile, on 7.0 cores. With a history of 144 and 5,000 filters, one exposure a second waited 0.59 and 0.79 s, and twenty waited 0.39 and 0.52.
Sixteen million rows in exposures of 400,000 were published at 2.29 million a second and delivered at 1.20, for 18 core-µs each. Eight million in exposures of 40,000 gave 1.84 and 1.21. The first table's runs had 8 million, with shorter histories and fewer merges, so they do not compare with the 1.20.

In turn with [`first-end-to-end`](main-job.md), `bench ordinary --history hit --seed 310` waited 0.19, 0.17 and 0.17 s at the median, against its 0.27, 0.17 and 0.15. The worst were 0.21, 0.18 and 0.22 s, against 0.37, 0.34 and 0.25.
So a lone ordinary exposure is steadier, and no quicker, than in the first build that ran. Each commit used its own `bench`, and today's load also has coverage. Crowded exposures were not compared.

The manual's other figures come from these commits:

| figures | commit | entry |
| --- | --- | --- |
| uneven subscribers | about e19ba800 | [uneven-subscribers](uneven-subscribers.md) |
| 3x2 and 12x2 | b804fffd | [what-grows-with-nodes](what-grows-with-nodes.md) |
| the peer | 4bf47f98 | [peer](peer.md) |
| sites; copies | e19ba800; 4bf47f98 | [sites-and-copies-against-their-aims](sites-and-copies-against-their-aims.md) |
| floods | 0a59f41c | [tap](tap.md) |
| objects, past filters and columns | d5462b74 and just before | [table-of-objects](table-of-objects.md), [columns-in-alerts](columns-in-alerts.md) |

Twelve local nodes gave 1.9 and 2.3 times what three did, short of the 3 that would have justified 24 machines, so those were not timed.
