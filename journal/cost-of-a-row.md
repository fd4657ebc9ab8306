# What a row costs, from the upload to the socket

## The problem

Three nodes of eight cores [delivered 1.2 million short alerts a second](growth-at-full-size.md), at 17 core-µs each, and half as many from exposures of 40,000. The aim of 3 million needs 8 core-µs.

## The account

We sampled processor time, with the kernel's, and allocation on three nodes, while 8 million rows went to twelve parts. Alerts have 325 bytes. The machine was shared, and the same code varied by a quarter between runs,
so the stages that did not change are the control. Cells are core-ns or bytes a row, before and after the changes below. Floors are estimates, from the bytes that must be moved and the arithmetic that the rule demands.

| stage | 400,000 rows | bytes | 40,000 rows | floor |
| --- | --- | --- | --- | --- |
| parse, hash, pack and sync | 500; 510 | 500; 440 | 770; 790 | 180 |
| match: the objects' sums from the index | 550; 560 | 1,720; 530 | 700; 690 | 150 |
| match: the rule | 1,270; 1,320 | 1,800; 1,540 | 1,370; 1,510 | 800 |
| large messages between nodes | 320; 320 | 230; 230 | 490; 570 | 150 |
| unpack, cut and append, three times | 380; 380 | 520; 520 | 510; 600 | 160 |
| flush, three times | 660; 660 | 1,110; 610 | 700; 820 | 300 |
| merges during the run | 660; 150 | 460; 260 | 1,780; 770 | 100 |
| list: lengths from the index | 1,170; 530 | 1,440; 410 | 2,680; 700 | 20 |
| build: places from the index | 980; 800 | 1,090; 410 | 1,780; 690 | 150 |
| build: read and decode | 1,240; 1,060 | 430; 260 | 1,600; 940 | 250 |
| build: the heads | 650; 730 | 920; 690 | 1,040; 800 | 300 |
| plan, copy and send | 870; 940 | 530; 540 | 1,210; 1,090 | 150 |
| collections | 1,190; 1,070 | 0; 0 | 1,670; 930
| compiling | 1,590; 1,140 | 0; 0 | 2,200; 1,260
| the log, heartbeats, reading ahead, waking threads | 810; 800 | 90; 80 | 2,120; 1,780 | 0 |
| **all** | **12,840; 10,960** | **10,830; 6,520** | **20,620; 13,940** | **2,700** |

No stage is now much over an eighth. Runs of nearly the last code gave 10.0 to 11.6 core-µs with 400,000 rows, against 12.7 and 13.1 before. The gain in compiling belongs to the work on cold starts, which was done at the same time.

## What gained

`PaceBench fields 400000 44 60` is one replica's work on one thread. Its pairs ran side by side, and still differ by a tenth from chance.

| change | by itself |
| --- | --- |
| [A part is some whole shards](parts-by-place.md#parts-that-follow-the-shards) | With exposures of 40,000, listing and building fell from 7.1 core-µs to 3.8, in a run whose other stages were a fifth slower |
| The index is searched one level at a time, so all leaves go through one piece of memory | Listing allocates 330 bytes for 580, and a walk 600 for 980. No time was gained on one thread |
| A list adds up lengths without keeping the places | 380 ns to 270 |
| A piece of up to four rows is decoded by one loop, not two, and a curve's length is added up once | A walk fell from about 1,180 ns to 1,080 |
| The levels' sums meet in a hash table, where each level had copied them all | 1,150 bytes to 540, and no time |
| Sines and cosines allocate nothing | A flush allocates 310 bytes for 570. A billion angles had `StrictMath`'s bits, half of them near where its steps change |
| A backlog stops reading a field ahead once four shards were cached | With exposures of 40,000 that work had cost 370 ns a row, and is no longer among the entries of over 50 |
| While a node serves parts of short histories, replicas that nobody reads put off their merges | With 40,000 rows, a third of the replicas merged during the run, for 770 ns against 1,780. **That work is put off, not saved** |
| A backlog's pace lasts while those parts are read. Two seconds after the last decision, merges had gone ahead of the readers | With 400,000 rows, 770 ns to 150. That too is only put off |
| A list of a published exposure asks only its scope's shards | Not timed. On many nodes, each part had called every node |

## What did not

| try | result |
| --- | --- |
| Putting off the merges of every unread replica, in "Put off the merges of replicas that nobody reads" (3726747c) | A stare that began with no subscribers then had up to 40 levels when they came, and its background threads took 27 core-seconds in the first 30 s. "Put off unread replicas' merges only under parts of short histories" (9fd4765e) narrows it |
| Merging at 5, 10, 15 or 20 levels | Reads cost 1,980, 2,490, 2,690 and 3,050 ns, and one replica's merges 530, 310, 330 and 190. With two or three replicas merging, 5 and 10 tie, and 10 writes a third less |
| Chunks of 8 MB, so that an order is a shard's whole share of a sheet | The index fell from 770 ns to 610, decoding rose, and the whole gained nothing beside the control |
| Packing bits without a branch; anchors and directions in loops of their own | Nothing |
| No unloading of classes in a concurrent collection | Its last pause fell from 48 ms to 4, a sixth of all pauses, but the rate did not measurably rise. It causes full collections unless `MetaspaceSize` is raised, and never frees compiled code |
| The compiler's usual traps; promotion at once, or after one collection | Nothing |

We had guessed that allocation was the lever. Two fifths less of it made collections only a tenth to a fifth cheaper, because they pay for what survives: slices until their flush, and about 150 MB of matching in each quarter of a second.
A node in mid-backlog had 410 MB alive, and up to 1.3 GB of such garbage in its old generation.

## At full size

Single runs on an idle machine of 32 cores, while every unread replica still put off its merges, in millions a second, with core-µs a row in brackets.

| rows, nodes x cores | published | delivered | delivered before |
| --- | --- | --- | --- |
| 400,000, 3x8 | 2.78 (6.4) | 1.64 (13.3) | 1.13 to 1.29 (17 to 19) |
| 40,000, 3x8 | 1.81 (9.9) | 1.18 (17.8) | 0.63 |
| 400,000, 12x2 | 1.66 (9.9) | 0.94 (21) | |

**The aims of 3 and 2.5 million are missed.** On twelve nodes the optimizing compiler alone took 2.1 and 4.1 core-µs, since each of twelve processes compiles the same code in a run of a few seconds.
Three quarters of the alerts also cross a link there, and the threads of those links took 2.7.

On eight shared cores, 99% of an exposure of 2,000,000 over 10 million stars reached one subscriber in 3.4 to 3.8 s. In a backlog, publishing paused for 0.54 s when an owner was killed, and for 0.94 s when one was stopped nine tenths of the time.
Exposures of five rows cost 7 to 18% less processor time than in 3.1.0, in four pairs of runs, which lasted from 17% less to 17% longer. Under five kinds of fault, 3.7 million alerts had 3.1.0's objects and confidences.

## What is left

These are estimates, and none was built, though [leaves' filters](what-grows-with-nodes.md#what-gained) later gave half of the first. Together they would not reach 8 core-µs.

| idea | gain | price |
| --- | --- | --- |
| The decision carries each history's length, which matching knows, so that a list reads no index | 5% | a byte for each detection, in decisions, slices and visits |
| Short pieces are decoded a level at a time, with no object for each | 4 to 6% | a second reader beside the one that long curves and declared columns need |
| Short alerts are built straight into the memory that is sent, without tags for plain streams | 3% | copies that a crowd of readers now shares |
| One replica flushes, and sends its runs to the others | up to 5%, less the link | replicas that depend on each other |
