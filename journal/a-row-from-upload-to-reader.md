# A row from upload to reader

## The problem

Release 5 makes a head for every alert, read or not, and a delivered row of a backlog had come to cost more than in 4.1.0. The aim was under 10 core-µs, and 2.4 million alerts a second on three nodes of eight cores.
A lone crowded exposure also waited longer than in 4.1.0.

Unless a section says otherwise, the figures are from a virtual machine on a Xeon of 2.1 GHz. Its cores were ours alone, but their siblings were busy, and runs of one build differ by a tenth. It is about 1.5 times as slow as the machine of [the earlier figures](pages-from-end-to-end.md).
Nodes still forbade their compiler to set traps, which [they now allow](where-the-time-goes.md). We judged each change by its own frames in a profile, beside frames that it could not touch.

## Where the time goes

`bench rate --shape 3x2 --detections 40000 --fields 20 --exposures 100` sends 4 million rows at once, with histories of 7, to twelve parts.

| | limit | 4.1.0 | before | after |
| --- | --- | --- | --- | --- |
| all delivered, s | 4.7 | 23.9 | 23.6, 24.1 | 21.6, 22.8 |
| core-µs a row | 7.1 | 26.7 | 32.7, 32.9 | 28.8, 29.1 |
| the six cores' time: computing; idle | | 75%; 25% | 92%; 8% | 87%; 13% |
| an upload's answer: median; slowest 1%, s | | 1.3; 2.0 | 1.2; 1.9 | |
| the busiest node over the mean | 1 | 1.11 | 1.07 | |

Both runs after were profiled, as was the second before, and the first had only the changes to walks and pages. The limit is the sum of the floors below, on six cores. Sockets took 0.2 core-µs, and nothing was read from the disk. So the nodes compute, and there is no tail to speak of: the busiest is the leader. We did not time each node's end apart.

A floor here is an estimate: the stage's innermost loops as they are now, with nothing read twice and nothing around them.

| core-µs a row, by profile | floor | before | after | crowded: before | after |
| --- | --- | --- | --- | --- | --- |
| reading the upload, and saving it | 0.5 | 1.5 | 1.5 | 1.0 | 1.1 |
| proposing objects | 0.3 | 1.4 | 1.4 | 1.1 | 0.8 |
| the rule | 1.0 | 1.5 | 1.5 | 2.5 | 2.2 |
| slices, flushes, merges and scrubs, on three replicas | 1.0 | 3.0 | 2.7 | 2.5 | 2.0 |
| finding the histories | 0.3 | 2.4 | 1.5 | 0.9 | 0.7 |
| reading and decoding them | 0.7 | 3.0 | 2.3 | 1.5 | 1.3 |
| the formulas | 2.0 | 3.2 | 2.8 | 2.7 | 2.5 |
| rehearsing the search for limits | 0 | 0.7 | 0 | 0 | 0 |
| packing heads | 0.5 | 2.1 | 1.0 | 2.3 | 1.1 |
| listing and cutting pages | 0.1 | 1.3 | 0.7 | 1.1 | 0.9 |
| unpacking heads, the spool, and joining histories | 0.2 | 2.7 | 1.4 | 2.2 | 1.9 |
| links, sockets and the control thread | 0.5 | 2.3 | 2.5 | 1.3 | 1.6 |
| collecting garbage | 0 | 1.9 | 2.0 | 2.3 | 2.4 |
| compiling | 0 | 4.0 | 3.9 | 2.2 | 2.3 |
| all, with what is spread too thin to list | 7.1 | 34.6 | 28.8 | 26.3 | 23.7 |

The crowded columns are of twelve exposures of 400,000 rows.

## Beside 4.1.0, on an idle machine

These ran on a separate EPYC machine of 32 cores. The runs of 3x2 were side by side, four at a time, and ended before their checks.

| | 4.1.0 | now |
| --- | --- | --- |
| ordinary exposures on 3x2: core-µs a row | 22.7, 21.4 | 22.3, 21.5 |
| the same: alerts a second | 227,000; 239,000 | 245,000; 255,000 |
| crowded ones on 3x2: core-µs a row; alerts a second | 14.6; 370,000 | 14.0; 379,000 |
| crowded ones on 3x8, with 30 exposures | 18.9; 942,000 | **22.6; 785,000** |
| the same with no reader, where 4.1.0 makes no heads | 8.1; 1,932,000 | 13.8; 1,325,000 |

A last pair ran side by side on the Xeon, by then quieter, with traps allowed and every subscriber checked. An ordinary row cost 20.5 core-µs for 4.1.0's 19.5, at 254,000 a second for 271,000.

So three small nodes are now within a twentieth of 4.1.0's cost, while they make every head. The table's last two rows are single runs on a day when the host withheld a twentieth of the time, and still had the follower held back, which lost. They were not repeated.

## What each change gained

| change | core-µs a row |
| --- | --- |
| **A walk covers up to five pages.** A page had 5,500 rows, which is 64 in each shard, and each of a shard's ten levels gave whole leaves and blocks for them. So neighbouring pages read the same bytes two or three times | 1.7; crowded 0.4 |
| **Packing** finds a column's range once, skips constant columns, codes values in one plain table, and has a loop for each slot | 1.1 |
| **A whole stream asks for short alerts by their ids.** The owner keeps the heads of its walk beside the histories, so nothing is unpacked, searched for in the spool or sent back to be joined | 1.3, less what the collector loses; crowded 0.3 |
| A backlog no longer rehearses the search for limits. That is for a pointing, which leaves time to spare | 0.7 |
| A page is cut by copying runs of bits, since a part's rows come by whole tiles | 0.5 |
| A walk's result is not copied, lists merge by runs, and neighbours share their search's square | about 0.3 together, within the noise |

A crowded exposure gains little from the kept alerts. One owner's share of it fills four fifths of their 96 MiB, and readers load sheets ahead, so half of the rows are still joined from the store.

## What lost

- **Holding the follower back** while whole streams are far behind it, so that its alerts are still kept when they come. 13% were read twice, for 17%, and two of four runs cost a quarter more. Readers' own sheets ahead set the lead. It is in "Give a whole stream the alerts that their owner has just walked", and the next commit removes it.
- **Copying survivors once less, and compact headers.** The collector's own time did not fall. Ordinary runs cost the same, and two crowded ones a third more.
- **A call for histories alone** was not built. It would spare a short alert 0.3 core-µs, and cost a long one a second copy.
- **Unpacking by column** was not built. By its instructions it would save a fifth of 0.7.

## A lone crowded exposure

`bench paced --detections 400000 --per-second 0.5 --filtered 0 --mean-history 4` gives the wait from when it was due, to eight parts. Each figure is the median of one run, and each pair ran in turn.

| | 4.1.0 | now |
| --- | --- | --- |
| 3x8, on the EPYC machine | 0.61, 0.49 s | **0.85, 0.82 s**; 0.62 s in a run without a pair |
| 12x2, the same | 1.04 s | **1.42 s** |
| 3x4, on the Xeon | 0.86 s | **1.34 s** |

This is the mean of six exposures on 3x8, from samples of all threads.

| ms after the upload | stage | cores in use, of 24 |
| --- | --- | --- |
| 0 to 110 | reading and saving the rows, on one node | 4 |
| 110 to 160 | sorting them, and the search area, on the leader | 4 |
| 160 to 280 | the tiles' objects, and adding those up | 9, and then 4 |
| 280 to 450 | the rule, on the leader | 5 |
| 450 to 490 | the log, slices and listing | 9 |
| 490 to 700 | heads and delivery | 21, falling to 3 |

So two thirds of the wait use a fifth of the cores. Three things were found in it.

- **The leader compacted its heap,** for 150 to 225 ms, in about every third exposure. An array of over 8 MB takes whole regions, and a decision's arrays took the room that the collector keeps to copy into. The young generation is now bounded, and a run of six then had no such pause.
- The objects were added up twice where a star cluster needed a second read, and one thread counted the one-offs while the others waited. By the samples those took 15 and 20 ms on 3x4. Neither was timed by itself.
- **Tiles that find the candidates were not built.** By the profile that takes 0.8 of the rule's 2.3 core-µs from the matcher, and gives it 0.4 for dealing the rows, the links and merging lists at tiles' edges. That is 80 ms of the 380 that 12x2 has lost, and needs a second way to find candidates. The rest is the price of [one matcher](one-matcher-for-a-batch.md), and of packing heads before the first is sent.

## A crowded exposure to one reader

`bench crowded --announce 2 --history hit` waited **0.86 s, which is 2.7 times plain sockets**, on the EPYC machine. The aim is 1.5, and 4.1.0 had 2.3 on another day. It was decided at 0.12 s, and its first alert came at 0.25.

**The two minutes before its first exposure were the benchmark's own.** It waits there for its reference to match the whole past, and for nothing of the nodes'. We had guessed that they were making heads.

In samples of all threads, the three owners made heads on 7.4 of the 32 cores, steadily for 0.3 s. The serving node then joined histories on three, with the socket's thread half idle. Both look like locks.

One node of nine cores, with 130,000 such rows an exposure, spent 18.3 thread-seconds in eleven exposures waiting for `HotObjects`, which every history of 56 or more meets. With 64 locks that was 0.3. But in three pairs the median wait was 0.50, 0.45 and 0.46 s, for 0.43, 0.47 and 0.45 with one lock.
So "Give the running states many locks" is removed by the next commit. It was not tried on 32 cores. The joins then waited for the cache of runs' directories, 1.9 s, and for the locks of the flush files that all shards share, 3.2 s.

## Scans

`bench scan --shape 1x4 --fields 16 --scale 0.8` has 3.9 million alerts. These are millions of rows a second, as the median and the worst of five, in one run each. For the cold ones the files left the page cache before each replay.

| filter | cached | cold | bytes from the disk, a row |
| --- | --- | --- | --- |
| `flux` | 54; 49 | 35; 28 | 10 |
| `rise30` | 54; 40 | 38; 34 | 6 |
| `flux - prevFlux` | 43; 40 | 21; 16 | 12 |
| `flux - lastLimitFlux` | 34; 30 | **16**; 11 | 11 |
| `score * (peakFlux - baselineFlux) / fluxErr` | 31; 23 | **15**; 10 | 29 |

The aim is 20. A filter on one field meets it either way. A cold filter on several keeps only two of the four cores busy, since a page's columns are read one after another. The disk was shared with other work.

## What stands in the way

The aim of 10 core-µs is missed by far, and no stage is over an eighth of the cost. Halving it would take all of these, none of which was built:

- One search of the index for matching and for heads, which now cost 2.9 together.
- One replica packing a flush for all three, which would save about 0.7.
- Less garbage. A row allocates 10 KB, of which about 1.5 KB are readers and vectors that the compiler could not keep in registers without traps.
- Fewer levels in a backlog. Each of an object's pieces costs about 0.5, whatever its length.

## Beside 4.1.0, in turn

These are 3x8 on a machine that ran nothing else, with the build "Record the last pairs of the backlog and of the states' locks". That build's `bench` drove both releases, with `--verify 0`, so each subscriber was held only against the plain stream.
The lone exposures are `paced --detections 400000 --per-second 0.5 --seconds 12 --filtered 0 --mean-history 4`, and the backlog is `rate --exposures 30`. Each cell has 4.1.0 first.

| pair | a lone crowded exposure's median wait, s | its worst | the backlog, thousand rows a second | core-µs a row | the backlog's collectors, core-s |
| --- | --- | --- | --- | --- | --- |
| 1, while the host took much time | 0.95; 0.68 | 1.68; 0.79 | about 920, by timestamps and unchecked; 776 | lost; 22.8 | 36; 55 |
| 2 | 0.48; 0.59 | 0.50; 0.64 | 1,140; 921 | 16.5; 20.7 | 32; 53 |
| 3 | 0.49; 0.65 | 0.62; 0.79 | 1,131; 737 | 16.2; 24.1 | 33; 58 |

**So on eight cores a node, release 5 is still slower than 4.1.0:** it waits 22 to 34% longer, and delivers 19 to 35% less, in the two calm pairs.
Its collectors take 1.7 to 2 times as long, under both loads. Try the bounded young generation and the fixed threshold for marking first, each alone: both are new, and neither was timed on this shape.
