# A subscriber fell 52 s behind after its site was lost

**The link's capacity, which [the minute needs](../../docs/reference/promises.md#limits-of-the-minute).** **Found by** [timings of a site's loss](../sites-and-copies-against-their-aims.md). The subscriber moved to a node 150 ms away, and its lag was put down to the link, with no run to confirm it.

**The hunt.** Three nodes in three sites took twenty exposures of 5,000 rows a second. One site was away for two minutes, and 4 s after it had caught up, the leader's and subscriber's site was cut off.
All ran on six hardware threads that other work shared, so every run was also short of cores. Plain TCP fetched 30 MB over the link at 47 to 55 MB/s, or at most 77 without its first round trip.

| histories | whole alerts made | behind before the loss | behind 90 s after it | it received meanwhile |
| --- | --- | --- | --- | --- |
| 30 to 50 visits by then, from the first run's load | over 115 MB/s | 15 to 20 s | 66 s, and rising | 68 MB/s on average |
| at most 5, within 5 s | about 20 MB/s | 18 s | 28 s, and at best 21 | 8 to 27 MB/s |
| at most 5, each 50 s after the last | about 12 MB/s | 62 s | 104 s after 56 s, when we stopped | 2 to 8 MB/s |

In the first two runs, publishing was again within 3 s of the telescope some 15 s after the loss.

**What that shows.** The first row repeats the find. Its stream ran about as fast as the link allows, and needed more, which only a narrower stream or compression cures.
With short histories the lag hardly grew, but neither did the subscriber catch up, with about half a core idle.

**What is not explained.** The third row fell behind with no far link at all, once fields came round again that were no longer in memory. Thread dumps showed the stream listing and measuring its alerts from disk, in the pool for queries, while matching took most of the node's time.
We take that for an overload in which a late stream costs more, but did not show that it went at the pace that the cores allowed.

**The control, with cores to spare.** The same faults, with the first site away for 72 s, at four exposures of 500 rows a second. The links were narrowed in step, and kept their 150 ms. Each row is one run on three hardware threads, of which about two were idle.

| histories | link | whole alerts made | it received after the loss | its wait |
| --- | --- | --- | --- | --- |
| 90 to 200 visits | 40 Mbit/s | 7 to 15 MB/s | 4.7 MB/s, which is all that the link carries | 50 s behind 95 s after the loss, and rising |
| at most 7 | 40 Mbit/s | 0.5 to 0.7 MB/s | all | 4.1 s at the loss, and then at most 1.3 |
| 90 to 170 | 400 Mbit/s | 7 to 13 MB/s | all | 4.1 s at the loss, and then at most 1.2 |

So the lag comes when the stream outgrows the link, and goes with either half of that. The node kept the link full even when the stream was over a minute behind. In the last two runs every node replayed the live stream's bytes; the first ended before that check.
Nothing was changed, and there is no test. Peak load with short histories has still not been run on cores of its own.
