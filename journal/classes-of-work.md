# Three classes of work

## The problem

Live alerts were built on the pool that deciding reads with, so one slow field stopped the deciding of all later exposures. Replays ran on the pool that flushes. A connection between nodes was chosen by the size of the request, so
large replies queued before heartbeats. Nothing measured what one reader could cost the others.

`bench-floods` now does. It gives the time of an upload, of its publication and of a plain live reader, as multiples of their usual times. The targets are 1.5, 1.5 and 2.

## The steps

The first step gave each class its own pools and connections, with fair queueing among clients. It was not timed alone. After it, with 300 clients on a node of two cores, 17 of 24 floods still missed. There were two causes.

**Pools do not share out processors.** Any flood that filled the cores made deciding take two to three times as long. Smaller pools would waste an idle machine, and Java's priorities do nothing on Linux. So delivery runs at a niceness of 5,
and queries at 10. In a trial at 7 and 15, nine of ten floods then met the targets. We chose less, because a starved thread may hold a lock: a dump showed an event loop waiting for one.
A thread inherits niceness and cannot give it back, so the other pools start all their threads at once.

**An event loop takes its sockets in turn.** With 300 replays an upload took 20 to 115 times as long. A connection now moves to loops of its class. Our first guess was that moving the streams away was enough.
But 300 readers of the feed's files still made an upload seven times slower, so those move too, and so does each request with a token.

Reading the code found a third. A large message between nodes was decoded on a virtual thread, whose carriers the public handlers fill and are never taken from. It has platform threads now.

## The result

One node on 8 threads of an idle AMD EPYC, and 300 clients on 24 others. Each figure is the median of five exposures, in one run: upload, publication, reader. A usual upload is 30 ms, so a tenth here is noise.

| flood | own pools | with niceness, and streams on their own loops |
| --- | --- | --- |
| `replay` | 6.5, 2.8, 6.4 | 1.8, 1.9, 2.6 |
| `light-curves` | 1.5, 2.9, 3.0 | 1.1, 1.1, 1.7 |
| `cone` | 1.1, 1.9, 2.2 | 1.2, 1.1, 1.4 |
| `scs` | 1.9, 1.7, 2.1 | 1.9, 1.2, 1.8 |
| `alert` | 1.5, 1.5, 1.7 | 1.1, 1.5, 1.4 |
| `feed-slices` | 11.1, 2.7, 2.8 | 7.4, 2.2, 2.8 |

In the second of those, 15 of the 24 floods met all targets. Beside the four in the table, these **missed**: `replay-where` (1.6, 1.6, 2.0), `recent-arrow` (1.6, 1.1, 2.6), `metrics` (1.8, 1.5, 1.3), `files` (2.0, 1.4, 1.6),
and `live`, whose reader took 1.24 times its share. We think that the rest is the memory's bandwidth and the cores' twin threads, which no priority shares out, but did not show it.

The loops for tokens and for the feed came after that run, and were timed only on two cores of a busy machine, at half the size. There `feed-slices` gave 1.6, 2.1 and 3.2, `replay` 1.9, 1.9 and 2.4, and `replay-where` 1.6, 1.3 and 1.7, so these
**still miss**. `files`, `scs`, `metrics` and `light-curves` met the targets. With one client, 23 of the 24 did, and `light-curves` gave 1.0, 2.1 and 2.1.

## Where a flood's time goes

If the rest came from something that a flood shares with the live path inside the node, then other programs that only fill its cores should cost less than the flood. They cost more.
These are milliseconds for an ordinary exposure, as the median of nine, in one run on a virtual machine that was not wholly idle. The node had 8 cores, and its clients had others. The upload is timed by itself, and the other steps from its end.

| beside the node | upload | decided | published | first alert | 99% |
| --- | --- | --- | --- | --- | --- |
| nothing, before; after | 33; 35 | 31; 38 | 33; 41 | 48; 61 | 134; 184 |
| 300 replays | 62 | 73 | 79 | 152 | 344 |
| 8 other processes that spin on its cores, at a niceness of 10 | 59 | 96 | 105 | 183 | 475 |
| 8 that copy memory there, at the same niceness | 62 | 113 | 115 | 199 | 422 |

Every step stretches alike, and spinning costs as much as copying, so our guess of the memory's bandwidth was wrong. The live path is many short tasks on many threads, and each seems to wait for a core that a
lower priority still holds. Meeting the targets would then take cores that floods may never use, which would slow every replay on an idle node. That was not built.

## Not done

- A new connection is accepted, and its first head is read, on loops that also write whole public answers. Our uploader keeps its connection.
- A stream's class is fixed when it opens, so a replay that has caught up keeps the lower priority for its writes.
- Packets of saving and deciding are marked "low delay". That was not timed on a full link, and a switch may ignore it.
- A decision of over a million detections needs the memory that one reading of a large watchlist may hold, and then waits for that.
- Requests of all classes that need the ledger still pass through the one control thread.
