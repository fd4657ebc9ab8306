# Filters in tow: an attempt that was taken back

Commit 1a2a9bba made filters that have missed the minute follow the whole streams. **We undid it.** On real nodes it gained a sixth at best, and in one case only made the filters 40 s later.
No set-up of ours that it ran on showed the collapse, and no independent test had tried it. The rest of this entry describes that commit.

## The problem

After a shortage, [whole streams stayed behind](bugs/overload-lowers-the-rate.md). We watched a night at full size in which, for three minutes after the cores were back, they made 0.02 and 0.2 exposures a second on the two survivors. Each used under three of its eight cores.

| what we looked at | what it showed |
| --- | --- |
| six dumps of one node | 38 of 48 threads for delivery were reading from the disk: 20 walked histories, 13 joined them to heads, and 5 listed |
| the disk, which all nodes share | over 90% busy, with 5,000 to 7,000 reads a second of about 35 KB. The host was taking 27% of the processor time |
| the nodes' counters | delivery read 112 MB/s from the disk, to build about 40 |
| the filters | `Pacing` had let them go before the worst of the shortage. Nearly all were over a minute late, at scattered places up to 35 exposures ahead of the whole streams, and made about 0.15 exposures a second |

So the cores were idle for want of the disk, and nobody was gaining. We infer that a cold row whose neighbours are not wanted costs far more than the eight dense rows that the rota counts for it. We did not time one.

It ended on both nodes within the same ten seconds, when heads too came three to four times as fast. We take that for the host's disk getting quicker, but did not measure it then.
The node whose filters were near its whole streams made 1.8 exposures a second at once. On the other the filters did, and the whole streams made 0.3 for another 40 s.

## Options

| option | verdict |
| --- | --- |
| Any filter waits for a prompt whole stream that has missed the minute, if it expects to be reached by a lag of 50 s | Built, and not kept. It passes `norDoFiltersThatAreOverAMinuteAhead`, whose filters are on time. But in the simulation a filter that was otherwise at most 6 s late stayed 51 s late for a stranger's frozen stream, which never caught up. In an earlier form and with other costs, one missed the minute where it had been 21 s late at worst |
| Hold only the convoy, as `Pacing` does | Not built. The filters have picks for several exposures queued, and would go on ordering those |
| Late filters always wait | Not built. One that could recover alone would stay with a whole stream that never can |
| **A filter waits once it has missed the minute and is losing** | Built. No filter that keeps the minute is touched. All that do not gain in tow try alone together each minute |

The expected failure stays. Its node cannot build both the filters' rows and the whole stream's, and the gap takes over 40 s to close. We found no way to pass it but to make prompt filters that late.

## What it gains

In `CatchingUpTest.lateFiltersWhoseRowsLieColdDoNotKeepTheNodeFromRecovering`, a cold scattered row is very dear. Without the tow all are 54 exposures behind near its end. With it, all are on time 32 exposures after the shortage.

On real nodes the gain is small. One node of two cores had [the night at a quarter of its size](catching-up.md#the-reproduction), with 6 whole streams and 180 filters. A preloaded library made `pread` wait in one queue for each stretch that had not been read since the last 19 s began.
The whole streams' readers paused, to open a gap. Then the disk was nearly stopped for 75 to 110 s, and then left slow. Each row is one run of each build, side by side.

| gap, s | a seek afterwards, ms | whole streams' exposures a second, before | in tow | the median filter, in tow |
| --- | --- | --- | --- | --- |
| none | 0.2 | 2.0 | 2.3 | with the whole streams, as before |
| 20 | 0.5 | 0.96 | 1.13 | 6 exposures further after 110 s |
| 20 | 1.0 | 0.29 | 0.35 | as far |
| 40 | 0.4 | 1.5 | 1.5 | **about 40 exposures further back** after 150 s |

Only the third run was checked, and all 186 streams were right. **This set-up did not reproduce the collapse,** so it does not show that the tow cures it.
Its pace also swings with the lag, since an announced field is read ahead, and comes round every 20 s.

## Cost and limits

- A filter that was losing past the minute recovers with the whole streams, even if it could by then go faster alone, as in the last row.
- One that is far ahead may stand still for up to 90 s, and then for 50 s of each minute until it is reached. On a node that is slow enough, it gets nothing in the other ten.
- A filter that gains in its trial goes on alone, and has heads worked out far ahead. In the last row the whole streams ran at half of the other build's pace for 40 s while some did.
- Beside a whole stream that the node can never keep on time, late filters did not get away in the simulation, with the tow or without.
- A filter that keeps the minute costs one more check a second, and one for each order.

**Tests,** which went with it. That case fails without the tow. See also `TowTest`, and `CatchingUpTest.lateFiltersRecoverAloneIfTheWholeStreamThatTheyWaitFor`.
