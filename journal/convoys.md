# Streams travel in convoys, and order their bytes

## The problem

In 3.1.0 each stream ran its own filter on every chunk, and had either its own rows built or the whole chunk. At 100,000 detections a second, 2,500 filters
that together took less than one more stream made everyone wait 30 to 52 s, and the nodes built 114 GB to deliver 15. Streams drifted apart, chunks left the cache,
and each filter that missed one read every history again.

[The manual](../docs/internals/streaming.md) describes what replaced that. It has one queue and one way to get a chunk. The [turns at listings](turns-for-streams.md), the thresholds
for [whole chunks](work-follows-delivery.md) and the [pushdown](fan-out.md) are gone.

## Options

| question | option | verdict |
| --- | --- | --- |
| Who runs the filters? | Each cursor, on cached results | Not built. A stream that gets nothing is still woken for each exposure, 100,000 times a second in all |
| | One front for the live streams, and cursors for the others | Not built. It is two mechanisms, and a front that only stalled readers ride cannot be joined |
| | Convoys that merge when they meet | Chosen. A lone reader is a convoy of one, and the front is just the convoy that the others have joined |
| What is built? | The union of the takers' rows, cut in advance | Not built. A narrow reader waits for the broad ones' rows, and a slow one has a 2 MB chunk built again for one alert |
| | Whatever is ordered and is not in stock | Chosen. The union arises by itself, and a slow reader costs its own bytes |
| What bounds the listings in use? | Turns | Replaced. A stream keeps an outline of a few keys, and any sheet can be listed again by itself |
| What may a slow reader hold? | A fixed share | Not built. With 12,000 streams it is a few hundred rows |
| | Half of what is free | Chosen, as in the shared buffers of switches. It needs no account of who holds what |

Orders are ranked by a virtual time that advances by the bytes granted over the number waiting. The simpler rule, which sets it to the last granted rank, would put
a narrow order behind every broad one that was already there.

## Figures

Each is one run. "Quiet" is three nodes of eight cores on an idle machine. The others ran on cores that other work kept at two to four times their capacity, where the compiler took
up to two fifths of a node. The planner landed within minutes of the filters' index, the owners' state and the new sender, so **its gain alone was not timed**.

| load | before | after |
| --- | --- | --- |
| quiet, 100,000 detections once a second, histories of about 140 | 30 to 52 s with 2,500 filters | a median of 1.3 s with 5,000, before the owners kept any state; 1.4 s after |
| `bench paced --shape 3x2`, 5,000 detections twice a second, 2,000 filters | not run | a median of 0.30 s, and 0.75 at worst. Convoys and sifting each took 1% of a node |
| the same with 2,000 detections and 2,500 filters, and `--kill other` | not run | 874 streams moved, and the worst wait was 1.9 s |

## What failed

**Picks that held only keys.** We reasoned that a reader who had lost its heads would pay for one walk of each history that it takes, which is in proportion to its bytes. It is, but the walk
costs several times as much as joining a head to a history. At 100,000 alerts a second with histories of 1,000, the whole stream ran at 1.46 GB/s beside 5,000 filters, against 4.17 alone, and never caught up.
We read that as this trap: the nodes used about as many cores as they have threads for streams that are behind. Picks of long histories now keep their heads, at about 200 bytes for each 42 kB.
Cached sheets drop their decoded columns, which doubles the cache's reach. By arithmetic a reader of an eighth of that stream may now lag by about 20 s. Past that the trap is still there.

**Measuring every history in the listing.** Each node looked up the length of every alert's history, which was 12% of its processor time in that load. Heads tell the length too, so a live listing now leaves
it out when heads will follow.

**Waiting for a stalled reader's orders to be revoked.** Sixty stalled readers held a small budget for 250 ms each, one after another. A reader that has no room now lets go at once if the budget is pinned.

**A span chosen for one member.** A stream that is behind has only its patch listed. One who boarded its convoy meanwhile was dealt only that patch. A reader of the code found it before any release.

**Counting 120 recent exposures as live, not 40.** It was meant for subscribers that move at 20 exposures a second. But just after a quick load, 300 replays then counted as live, and a live reader took 68 times as long as usual.
Once those exposures were older it took 3.3 times. The limit is 40 again, or all of the last 5 s.

## Opening

A stream that resumed took about seven quorum reads, a search of every shard for its alert, and a search for its patch, which was a fifth of the cost of opening. Those who resume in the same exposure now share
their reads, the alert is looked for in the cached listing first, and only a stream that starts behind has a patch.

## Not tried

Freeing a chunk as soon as its only taker has sent it, so that its memory is used again while the processor still caches it. On a shared machine the gain could not have been seen.

Timing the pushdown against sending every node the heads. The pushdown served only 128 conditions and no watchlists, and we removed it for that. The run on ten nodes failed because the machine had no threads left.
So it is not known what nodes without tiles now cost. They get about 200 bytes for each detection, whatever their filters take.
