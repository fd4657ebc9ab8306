# Keeping pace with 5,000 uneven subscribers

`bench paced` waited 30 s, where the aim is one. [Its table](where-the-time-goes.md) showed no step with over a sixth of the time. These are the changes in the order in which we made them.
Costs are core-seconds an exposure, from single profiles on a shared machine whose speed varied by a tenth. "One node" is the full rate with only the first node's subscribers.

## The cores were not full

Our first guess was a plain shortage of cores. But streams fell seconds behind while the nodes left a sixth of theirs idle. Counters, printed each second, showed why.

| what bound | evidence | change | afterwards |
| --- | --- | --- | --- |
| At most 32 of the filters' own chunks were on their way | Each spent 5.3 ms between threads, so a node made 6,000 a second, and up to 1,200 waited. Past 5 s a stream went to a queue that allows 8 | One for each 9 MiB of the live memory, which is 99 | The last narrow filter waited 1 to 2 s, where it had waited up to 13.6 |
| A large stream ordered 5 MB ahead | A chunk took 20 to 25 ms, which is half of what a part needs | Streams on time use the trailing ones' memory while that is free, and take a sixth of what is left, not an eighth. The spool's pages no longer count twice | Not timed alone |
| A broad filter had a narrow one's share of the threads | It was 5 s behind when the parts were 1.5 | Any stream that takes many rows has the weight, which is now 32 | They stay within 0.3 s of each other. Not timed alone |

A third of the free memory, not a sixth, was in most of our runs. `CatchingUpTest` showed that a whole stream then holds up a filter's readings of a slow store.
With 298 own chunks, their estimates took half of the memory, and the large streams starved. Four socket threads a core were in two runs, but we could not show a gain, and each costs three descriptors.

## Each node did less

| change | before | after |
| --- | --- | --- |
| **A long history is compressed once** | 0.56 | 0.13 |
| **A stare's histories are all filed,** and may take twice the heap. Those from the store, on one node | 0.14 | 0.05 |
| Blocks are rendered from an array that the thread keeps, and Arrow's columns go straight to the slabs | 0.33 | not lower in the next profile, which was of a shorter run |
| Sheets of 32,768 rows, so that this exposure is one | | not timed alone |

**Compression.** Blocks of one Zstandard frame share their three recent offsets, so parts that were compressed apart cannot simply be joined. Some readers take only a block's first frame, and the library's switch for this is not exported.
We considered proving each part independent by unpacking it after a poisoned start, which would make every miss a third dearer. But stored blocks leave the offsets alone, so one compressed part may lie between stored ones.
An alert of 16 KiB or more is therefore a block by itself: its head stored, its history compressed up to a multiple of 1 KiB, and the rest stored. It is under 4% larger. Stripes keep the old blocks, since they may come from two releases.

**The stare.** By the time that their decoding took, about a fifth of its bytes came from the store again and again. Short histories were dropped, though a row costs about 25 µs there before its first byte. We also suspected the filed ones' bound on the heap, and our own small disk capped the files, so the three were lifted together.
The flag on each history became one vote of the latest look-ups.
The verifier found 9,000 histories right in a small stare on a node of 512 MiB, which wrote 0.6 GB. That run's one mistake was the refusal of a watchlist that is too long for such a node.

## The compiler's traps are back

Nodes had [compiled without traps](first-exposures.md), so that a new kind of detection would throw no code away. The profile showed the price: the compiler then gives up its intrinsics too, so each capturing lambda is allocated by a native call, and bounds are checked by a method.
In three pairs at full size, traps cut the nodes' time by 4, 6 and 4%. The 99th percentile went from 6.4, 3.8 and 4.5 s to 8.5, 2.0 and 2.3 s, and the host took most from the first pair.
The first ordinary exposure to 300 subscribers took 0.49 s against 0.43, in one pair. We did not time a first crowded one, where the old journal found the most harm.

`Loan` went in the same step. `bench json --scale 0.25` took 3.0 s against 2.75 in one pair, so it may have been worth a tenth there.

## What gained nothing

- **Two and a half times the memory:** 4.1 against 4.0, before the queues were mended. We had thought the spool's size the root of it all.
- **Unpacking all of a sheet's heads once,** for the many who take some: 2.6% of the time against 3%.
- **Searching a watchlist row by row** for readers who reconnect, in place of building a tree of the sheet: 1.0% both ways.
- **A send buffer of 256 KiB on loopback,** to keep the kernel's pages in the cache. Its one run fell 11 s behind, but the host was taking time then.
- **A longer rehearsal,** with four times the filters and long histories. As many methods were compiled in the first seconds, the worst wait of one node was 1.6 s against 1.8, and it no longer fitted its limit.

These were patches of a few lines for one measurement, and are not in the history.

## What remains

- A chunk of many rows is built in a share of its own, and is charged to no client. So a client with twenty whole streams [delays the others](kafka-front.md). It should run in the share of whoever ordered it.
- Clients should move to any other node, and not all to the next.
- A reader who reconnects is a new entry of the index, and scans the sheets that it missed alone.
