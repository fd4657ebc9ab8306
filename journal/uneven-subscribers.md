# Uneven subscribers: the account, and who waits

## The problem

`bench paced --shape 3x8` [fell 18 to 30 s behind](growth-at-full-size.md), and needed 40 cores of the 24. Narrow filters were the latest of all. The gauge gave them one figure, so it now gives one for each format.

## The account

This is one run of 16 s on an idle Zen 3 machine, after the first two changes below and the first three of [the formats](dear-formats.md). Its readers' blocks were not checked.

| kind | GB | worst wait, s |
| --- | --- | --- |
| the whole stream | 66 | 13.8 |
| 20 broad filters | 33 | 14.4 |
| narrow filters in plain Avro, or light | 24 | 1.6 |
| narrow filters with rendered histories | 25 | 14.3 |

| threads | core-seconds, of 384 in time | floor, by arithmetic |
| --- | --- | --- |
| heads and joins | 116 | about 30, for one copy of what is built |
| sockets | 97 | 45, at plain sockets' 0.3 ns a byte |
| rendering | 87 | about 20: all compression at Zstandard's cost, and no JSON twice |
| filters, convoys and cursors | 72 | unknown |
| collections and compiling | 39 | |
| all others | 50 | |

**The gauge's readers needed 7.8 of their 8 cores.** Its own floor of 16 s in 20 misleads, since there the plain sockets' senders run on the readers' cores too. Of the readers' time a fifth was copying from the kernel, a fifth decompressing, and a tenth looking for newlines.
They now keep their decompressors and sum a line as it comes, with the same checks.

## What changed

The shares are from single profiles of scaled-down nodes, on cores that other work kept far past their capacity. So they show processor time, and no change has a wait of its own.

| change | evidence |
| --- | --- |
| Rendering has threads that give way, as queries do | With the next, plain narrow filters waited 1.6 s while rendered ones waited 14 |
| Rendered long histories have their own stock | Their orders lie for long, and pinned the memory of plain streams. Building their rows again is under a tenth of all building |
| Who resumes near the node's foremost stream is live | A reader that reconnected to a node over 8 s late was behind by the clock, and had long histories screened. It left again before the answer. That took 103 of 433 core-seconds in an overload, and now takes none |
| Listings, heads and the large convoy go first among the senders' tasks | A sheet passed that queue six times, behind 100 to 450 tasks. Its gain was not measured |
| Broad filters order a quarter as far ahead | A weight in the stock's queue was our first try. On a full node that queue is nearly always empty, since the waiting is for threads. Its gain was not measured |

## Two regressions against 3.1.0

**A crowded exposure to 20 whole streams and 280 filters** took 2.56 s, against 1.94. The filters ran ahead, so their rows, two fifths of all, were built first from scattered reads, and then again for the whole streams.
Filters that take 32 alerts of a sheet now stay just behind a fast whole stream. Building fell from 95 core-seconds to 69, though the histories had grown, and the wait to 1.86 s with the other changes of the day.
The price is that such a filter ends with the fastest whole stream, and not before it. A slow one holds it for 0.15 s at most for each sheet that it sends. Building whole chunks ahead for the filters would have cost them nothing, but the exposure is larger than the cache.
It is still 2.1 times plain sockets, and the aim was 1.25: each of three nodes builds the exposure on the cores that the sockets need.

**300 whole streams** took 3.65 s, against 2.81. A stream that had once waited for its socket went on ordering a block at a time, and copied what was left over after each order. An order now reaches to the end of the chunk that it pins, and a broad stream copies only when an order ends.
The senders' time fell from 42 core-seconds to 17, and the wait to 1.11 times plain sockets.

## Other rows

- One node took 10,008 streams of `bench paced`, with 2,000 detections a second. The worst wait was 0.87 s, and every check passed.
- With seven stream-only nodes, 3,000 filters and the whole stream cost 180 core-seconds against 119, or 1.5 times. Both runs were starved, with 1,024 MiB a node and 30,000 detections a second.

## What is left

With all of this, and hot histories at the stream servers, we played three loads in a row on an idle machine. Those are the worst waits, in seconds, and the blocks were not checked.

| load | whole stream | broad filters | narrow and plain | narrow and rendered | nodes' core-seconds |
| --- | --- | --- | --- | --- | --- |
| the target's, for 16 s from cold | 8.7 | 12.8 | 1.7 | 2.4 | 422, of 384 in time |
| twice as fast for 8 s, while the host took 7% | 18.5 | 22 | 14.7 | 15 | 528 |
| the target's, and a node dies | 18.7 | 24 | 12.7 | 14.9 | 477 |

**So the target is still missed for this population:** it needs 26 cores, where it needed 40, and two nodes cannot carry it at all. The readers need 6.4 cores.
At twice the pace, 2 to 4 GB/s went out in the first half of the time, against about 7.5 at the target's. We have not found why it falls that far.

- The busiest node takes three parts and the broadest filters, whose histories do not all stay hot. Joining the others was 10 to 16% of its time.
- With exposures twice too fast, saving, matching, heads and narrow filters all double, and they go first. They are about half of the load, so little is left for the whole stream. Nine tenths of the best rate would need them to be a tenth, or uploads to be refused.
