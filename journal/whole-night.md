# A whole night on release 4

## The question

Release 4 was tuned on a stare, in which one field stays hot. A night is the opposite: each exposure is of another field, some are crowded, an outage leaves a backlog, and a machine is lost.
No night had run since [release 2's](figures-of-release-2.0.md#a-whole-night). Do 300 subscribers wait at most 1.5 s at the 99th percentile, and 4 s at worst, outside the backlog?

## The set-up

| option | verdict |
| --- | --- |
| release 2's: eight nodes, and subscribers and mirrors 150 ms away | Its links were [part of the figure](far-night.md), and a mirror's cost can be timed alone |
| three nodes and the readers on separate machines | Twenty whole streams and 280 filtered take about 3.7 TB in 25 minutes, which our machines' links cannot carry |
| **one machine of 32 cores: three nodes of eight, and eight for the telescope and the readers** | Chosen. It has no far link and only one disk, so its figures do not compare with release 2's |

`FarNight` plays 1,200 exposures of 20 fields a second apart, after 91 visits to each. Each pointing is announced two thirds of an interval ahead.

- **Cold.** The nodes are restarted first. Their files leave the page cache between any two visits to a field, but what a node holds in its own memory stays.
- **The outage** holds back 40 exposures, which is 20 minutes of the survey. They set out together, unannounced, and new ones follow. Those that are due before the backlog has drained have a line of their own.
- **The peak** is ten crowded exposures, 30 s apart. At the fifth's acknowledgment the leader freezes, with a third of the readers on it. Timed readers notice only a cut, so it is killed 2 s later, which is the longest that our clients stay.
- **The check.** Each stream must have the checksum of what its filter selects from a replay. Every 50th exposure, and the one of the loss, goes through the verifier.

Give [each role](../docs/reference/tools.md#a-night-on-many-machines) `--seed 71 --past-visits 91 --interval 1 --full 20`, and `send` also `--cold --pause leader`. The nodes have `log-slack-mib=512`, to fit the disk.

## A trial at a tenth of the size

It had 200 exposures 0.3 s apart, after 20 visits, on a machine with a load of 150, so only its shape counts. All 300 streams were right. The usual wait was 0.2 s, and three stretches stood out:

| when | wait | of which until published |
| --- | --- | --- |
| the first 25 exposures, on cold nodes | up to 2.8 s | 0.3 s |
| the backlog, and the 12 exposures behind it | up to 7.7 s | 1.0 s |
| the exposure of the loss | 2.8 s, of which 2 s are the freeze | 0.1 s |

So a backlog is bound by its delivery.

## The first run collapsed

It ran at 0a59f41c, and began before this entry was written. It gave no waits, since the readers gave up and kept no record; they now keep one.
By their processor time, they kept up through the crowded run and the loss, and needed about 110 s for the backlog. Two minutes after the crowded run the host took over four cores, and the streams on the two nodes that were left fell behind.
The readers then worked at about 5% of their usual rate for eleven minutes, while each node used two or three of its eight cores. They had not recovered 300 s after the last upload.

A first attempt to show it on one node failed: streams that were all frozen at one place caught up in 36 s. **They must be apart.** So we froze 10 whole streams and 140 filtered in ten groups, six exposures apart, and let them go on a minute after the last of 160.
That had a quarter of the detections, 135 past visits and `memory-mib=1400`, on a busy machine. Each row is one run.

| the order of work for streams that are behind | sent in the first 21 s | built for that | core-seconds | the end |
| --- | --- | --- | --- | --- |
| fair by bytes | 0.46 GB | 0.36 GB | 22 | stopped there |
| **from the rear** | 3.6 GB | 1.2 GB | 28 | all 67 GB after 97 s, with 8.5 GB built; every stream right |

The price is that a narrow filter that has fallen behind waits for broad streams that are further back. Only streams that have been live are ranked so, or a client that asked again and again for an old exposure would starve the others.
So a crowd that reconnects far behind, at many places, is still served by bytes. We did not try keeping a late node's streams in the live lane, whose larger cache would only put the trap off.

## The second run

It ran at 895cc917, with that fix, on a newer processor than the first. All 300 subscribers got the right alerts: 49,428,110 in 168 GB for a whole stream. The verifier found nothing in the 1.6 million that it read.

| exposures | median wait, s | 99th percentile | worst |
| --- | --- | --- | --- |
| all 1,200 | 0.56 | 28.2 | 31.3 |
| **all 1,128 outside the backlog** | 0.54 | **25.6** | **26.3** |
| the first 300 | 0.34 | 0.78 | 0.82 |
| the backlog of 40; the 32 that were due before it had drained | 22.8; 20.2 | | 30.7; 31.3 |
| from then to the peak. The first few were still catching up | 0.45 | 3.9 | 5.6 |
| the ten crowded. The worst is that of the loss | 2.1 | | 4.5 |
| the next 390, on two nodes | 0.61 | 1.37 | 1.56 |
| the last 200 | 0.74 | 26.2 | 26.3 |

**Both aims are missed.** The last 43 exposures fell behind in a minute in which the host took 119 core-seconds. In the minute before it had taken 1, and the busier node used half of its cores.
That coincidence is all that we have for a cause. A short shortage should not cost 26 s, and we suspect [the rate that falls under overload](bugs/overload-lowers-the-rate.md).
The streams finished about 25 s after the last upload. None was a minute behind, so this run does not show that serving from the rear cures the collapse at full size.
It [did not](catching-up.md), once exposures kept coming.
