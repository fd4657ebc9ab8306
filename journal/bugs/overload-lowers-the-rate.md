# Overload lowers the rate of delivery

**Fixed** by [the rear](../the-rear.md), which has each row built once however late a node is. `RecoveryTest` shows it, and fails on 5.0.0. So does the case of too little disk below, which was the expected failure. [Three whole nights at full size](../nights-with-the-rear.md) all recovered.
The rest of this file is about the earlier attempts. **Found by** [the benchmark of uneven subscribers](../uneven-subscribers.md).

**How it showed.** When exposures came faster than a node could deliver them, its bytes a second fell, in the end to a tenth. After a shortage of cores, whole streams stayed two or three minutes behind for as long as exposures came.
The aim was eight tenths of the best rate, through two minutes at twice the load. [Lost heads, the collector and spare slabs](../catching-up.md#why-being-behind-was-still-dear) had been fixed before.

The rules below did not cure it, and [have gone](../a-reader-is-a-position.md). Its expected failure, `CatchingUpTest.norDoFiltersThatAreOverAMinuteAhead`, now passes unchanged.
Scattered readers then still had the store read for each of them. `CatchingUpTest.aScatteredCrowdCostsWhatACalmOneDoesAndIsOnTimeWithinAMinute` now guards that, in simulated time and by counted work. In [three whole nights](../nights-of-release-5.md) with a spool of 4 GB, one node of six stayed behind after a shortage of cores, and some subscribers waited 174 s.

## What can be counted

In the run that failed at 0.53 s, the spool's files had room for 80 of the 94 exposures. So we gave a near copy of that simulated scene less disk. The cost is the store's work for each delivered alert, and the aim is 1.25 times calm.

| the files hold, MB | times calm | exposures behind, a minute after all came back |
| --- | --- | --- |
| all that is wanted, 7.6 | 1.01 | 0 |
| 5.4 | 1.50 | 78 |
| 3.4 | 1.68 | 59 |
| 1.4 | 1.92 | 66 |

The rear began 60 behind. With room for all, the simulated node also recovers at 95% load. Reading the missing three tenths once more would cost about 1.2 times calm, so they are read over twice.
`CatchingUpTest.soDoesOneThatWantsMoreThanTheDiskHasRoomFor` is like the second row.
It pins only this cause. The model charges nothing for the files' own reads and writes, and has one node, so it does not explain the three nodes that stayed behind.

## Causes

We profiled the nodes, and later counted the rows that each lane built.

| cause | evidence | change |
| --- | --- | --- |
| Filters that are a little ahead have their rows built apart, from scattered reads. That slows the whole streams, so the gap grows | Filters were 146 exposures ahead after two minutes | `Pacing` keeps them with the foremost whole stream |
| Late filters lost their heads, and walked their few rows again. A new object's search for its last limit is the dearest part | Half of the node's time, even after uploads had ended | Late picks keep their heads, within half of the picks' memory |
| The rota counted scattered rows by their bytes, and served a filter before the whole stream at its place | Thirteen whole streams stood at one exposure for 100 s | Such a row counts 24 KiB more, and whole streams go first |
| A late node's streams went to the second lane one by one, and so parted | Both lanes built the same rows | Prompt readers near the foremost whole stream stay live |
| The second lane kept too few chunks for a group that drifts | 1.6 rows built for each that was sent | It borrows while no whole stream is live. Then about 1.1, and 1.9 at worst |

## How long may filters wait?

Bytes a second and the filters' delay pull against each other, since every head that is worked out ahead of the whole streams takes time from sending.

| option | verdict |
| --- | --- |
| Wait up to a fixed lag | Not enough alone. At twice the load any bound inside the minute is passed halfway, and the filters are no quicker alone: 1.9 exposures a second before, and 1.9 together |
| Fixed shares of the threads | Not built. Rows are still built twice, and we estimated 0.6 to 0.7 of the best rate |
| **Bound the time that waiting costs them** | Chosen. Filters cannot pass the heads, so waiting right behind those is free. So is waiting while they gain on the present. They lose at most 10 s otherwise. At twice the load they lost under 1 s in two minutes |

They never wait for a stream that began far back, that is rendered, or whose reader has been slow.

**Wrong guesses.**

- At first filters waited only once they were late themselves. That cured twice the load, but at about 1.2 times they stayed on time, crept ahead, and the rate fell from 1,360 to 350 MB/s. They now wait once the whole streams are late, and it stayed between 975 and 1,290.
- A stream that had woken 40 s back could cost a filter in a backlog all that it may lose. A test in the simulation showed it.
- Streams that came over from a dead node became live only after they had been given the writing threads that give way. They fell behind their group, and everything was built three times. They are now live from their start.
- [Any heads at all excused a wait](filter-waits-for-a-strangers-whole-stream.md), and so did [a lag that was long over](old-lag-lets-a-filter-wait-past-the-minute.md).

## Twice the load

This is [the night at a quarter of its size](../catching-up.md#the-reproduction), with nobody absent, on one node that is pinned to two cores: `--interval 0.24 --exposures 500`, or 0.25 and 480 for the first two rows.
Other work on the machine changed the cores' speed by up to half, so only rows that ran at the same time compare well. A node that just keeps up, at two exposures a second, sent 1,130 MB/s beside the second row.

| build | MB/s from 10 to 120 s | in the last 10 s of those | just after the uploads | all 300 streams |
| --- | --- | --- | --- | --- |
| before | 400 | 110 | 140 to 270 | not checked |
| pacing, kept heads and staying live | 1,150 | 900 | 1,120 to 1,960 | not checked |
| all five changes, on a quieter machine | 1,400 | 970 | 1,940 to 2,230 | right |
| the same on a very busy one, where the load was nearer 2.5 times | 870 | 480 | 1,380 | right |
| the final rules, on such a machine | 840 | 560 | 1,720 to 1,910 | right |

So the mean is 0.74 to 0.84 of the same run's best ten seconds, where it was 0.41. The one run that had a reference beside it matched that.
What still falls in the second minute is not built twice. Matching and merging take more as the fields' visits pile up.

## After a shortage

Three nodes have two cores each, and cold fields. From the 150th of 400 exposures they lose cores until a stream lags 65 s, and the leader is lost meanwhile. The cores are back 130 to 160 s before the last exposure.
Each row is one run. The streams' lag is in exposures, which come each second.

| build | whole streams' lag on the two survivors, at the last exposure | the longest wait |
| --- | --- | --- |
| before, stopped 18 exposures earlier | 87, and 181 and standing still | |
| without borrowing, and a stall still ended staying live | 1 and 66, from about 100 | 106 s |
| with borrowing | 1 and 106, from 117 | 119 s |
| staying live through a stall; all twenty came to one node | 42 to 65, from 84 | |
| and live from the start | 15 and 46, from 69 | 76 s |
| the same on a very busy machine, where the filters crept ahead as the shortage began | 118 and 153, and not gaining | 155 s |
| the final rules, on such a machine | 102 and 129, and barely gaining | 132 s |

All streams were right in each run but the first, which was not checked.

**In no run had both survivors caught up by the last exposure.** In the last, the filters were 10 to 20 exposures ahead when the cores came back, so they had stopped waiting during the shortage.
We did not find out which bound let them go. They then went on alone, and the whole streams made about 0.4 exposures a second for 80 s, and 1.1 after that.
Even with no row built twice, the pace was 1.1 to 1.9. `CatchingUpTest.norDoFiltersThatAreOverAMinuteAhead` shows the rows that are built twice, and was expected to fail.

Making filters that have missed the minute [wait for them again](../filters-in-tow.md) helped little, and did not reach this case.

## At full size

[The whole night](../whole-night.md) ran once on eb026872, on three nodes of eight cores, and **did not recover**. The shortage was not the planned one. Other tests shared the cores and the disk, at a load average of 50 to 250, and the host was taking over 40% of the processor time when we looked. It lasted to the end.

| when | whole streams, in exposures a second | cores that a node used |
| --- | --- | --- |
| the first 300 exposures | 1, on time | about 2 |
| the outage's backlog, at its best | 1.3 to 2.3 | 3 to 4.7 |
| from two minutes later until the last upload, 18 minutes in all | about 0.1 | 1 to 3 |
| after the last upload | about 0.3 | 1 to 2 |

At the last upload the rear was 733 exposures behind. Uploads kept their pace throughout. We stopped there, so the streams' content was not checked.

The shortage does not explain it all, since the same processor time delivered a tenth as much. In eight dumps, 49 of the 64 threads for delivery were reading from the disk, as the night empties the page cache each 19 s.
In 12 s one node worked out 156,000 heads by walking histories, and 157 from running states, while its whole streams gained about one exposure of 40,000 rows. Filters stood at scattered places, up to 260 exposures ahead of the rear.
That fits the rows that are built twice above, on a disk that makes each dearer.

It ran again on e46fd64a, beside only a few builds and unit tests. **It recovered by itself, but slowly.** All 300 streams were right, and the verifier found nothing in its sample.

| when | whole streams, in exposures a second | the rear's lag, in exposures |
| --- | --- | --- |
| the outage's backlog, and the leader's loss | kept up after two minutes | the longest wait was 43 s |
| the two survivors have four cores each for 60 s, and then one for 40 s | 0.4, and then none | 80 |
| the next three minutes, with their cores back | 0.04 on one node and 0.2 on the other | 264 |
| the last four minutes of uploads | 1.3 on one and 1.4 on the other, on average | 160 |
| after the last upload | about 1.8 | none after 90 s |

The median wait was 27 s, and the worst 305 s. In the three slow minutes the nodes' threads [waited for the one disk that they share](../filters-in-tow.md#the-problem), and the host was taking 27% of the processor time. We do not know what ended them.

## Cost and limits

- A filter on a late node recovers with the whole streams, where it could have gone first. That may be as slowly as a second in ten.
- Whole streams that stay live keep half of the bytes that are built, where they gave way after a minute. On a slow disk, a filter beside one took 20 s to gain 8, where it had gained 17.
- A survivor of two cores with 200 streams needs most of them to keep up, and so gains slowly. While two nodes are far apart, the owners work out each head twice.
- Once filters have gone on alone, their rows are built twice again. With 100 whole streams on a node that could just serve them, a backlog left the filters 25 s late, and the whole streams losing 0.3 s a second, at 0.7 of the best rate.
- We did not time a node that keeps up, before and after. It takes a few more locks for each sheet.

**Tests.** Four cases of `CatchingUpTest` failed without those rules, and pass with the delivery that replaced them.
