# Chunks and cursors

## The problem

[Work followed delivery](work-follows-delivery.md), but through two planners and a forecast of where every subscriber would be. Three faults came of it.

- **Streams ran on the event loops**, and JSON took one lock for each alert there. With 120 JSON readers a plain reader waited 55 s, not 2.
- **A stripe with `matches=true` worked out every stripe's matches**, since their lengths decide where blocks end. Nothing was sent for 31 blocks of 32, so nothing slowed it.
- **Every `Progress` was padded**: 828 MB for 100,000 exposures that matched nothing.

Our own clients ask for checkpoints, which put a byte before each alert, so theirs were the streams that were copied.

## The design

[The manual](../docs/internals/streaming.md) has it. These were the choices.

| question | chosen | not chosen |
| --- | --- | --- |
| When is a chunk built whole for readers who each want little? | Their requests wait in the queue anyway. At its turn, each looks at what else is waiting for that chunk. So a crowd shares just when the node is busy | The forecast. A running count of misses for each chunk: slow readers, who are far apart, would each fill it for nobody |
| And for its columns? | One number: the sum of what the lane's streams took of their last exposures | The queue again. The first filter to come often finds a turn free, and would start [the light pass before the whole one](fan-out.md#one-pass-a-node) |
| Who builds ahead? | The cursors. Filters run at the speed of building, and whole streams follow them through the cache | A builder of its own. With one reader it would fill 900 MB that nobody reads twice |
| Tags | A chunk is built in the layout that most bytes go to. The other kind of reader copies | Both layouts, which halves the cache where readers are mixed |
| Memory | Pages of 64 KiB. A stalled reader keeps alive only what it has queued, so the accounts of lent and orphaned windows went, and so did the second cache on the heap | |
| Stripes' matches | A stripe counts a fixed amount for each alert, from the watchlist's size | Sharing the lengths among stripes: one stripe alone would still have worked them all out |
| Padding | Only the last mark in a connection's queue has it. A run of skipped exposures has one mark | Leaving out marks of exposures that were read: programs may count them |
| Deflate for filters | By the block, as Zstandard | Each alert on its own, shared among filters, as before. 280 filters of 1% now compress 2.8 exposures and not one |
| Pile-ups | One chunk for their columns and light alerts, which a cursor takes in pieces if it wants histories | Cutting them like any alerts, which was tried first. It read the history once a chunk: 3,000 twins with 39,000 earlier detections took 8.3 s with `history=false`, against 0.02 s before |

**A wrong guess.** We first ran the cursors on the threads that read tiles. A simulation with a stuck disk showed that such a node could then neither serve nor cut
its streams. They have a pool of their own, which never waits for a disk.

**The package did not shrink** much. It lost the planners, the forecast, the renderer and its cache of alerts, and gained pages, patches and the rule for padding.
Over half of it is formats, long histories, ranges and the tile owners' side, which did not change.

## Why one star's replay was slow

A cone skipped other fields, but in its own field every visit was listed whole, which measures every light curve. Then a chunk of 2 MB around the star was built for its columns.
Only a condition that named objects was spared that. Now any filter that covers a small patch has just that listed, for 16 visits at a time.
Live streams share the whole listing still: with a patch each, a thousand of them would each make a pass of their own.

One node on five busy cores, 3,000 visits of 5,000 objects, with checkpoints. Each figure is one run, on a node that had just started.

| replay | before | after |
| --- | --- | --- |
| one star's cone, light alerts | 97 s, 154 core-seconds, 50 MB | 2.1 s, 4.8 core-seconds, 3.6 MB |
| a cone in another field | 24.8 MB | 36 kB |

## Figures

An otherwise idle machine of 32 cores, with the code just before this change and the new code in turn. Each figure is the median of one of three runs of `bench`, with every object's history and an announced field.
These runs left out the check of what was received, and cases of one node ran three at a time on separate cores. The store's new format and the resolver's ready field
came between the two builds too. The floors are plain sockets in the same runs, with BBR.

| case | floor | before | after |
| --- | --- | --- | --- |
| ordinary, one node of 8 cores: first alert, ms | | 59, 56, 63 | 60, 53, 66; once the JIT had settled 47, 46, 41 |
| 99%, ms | 23 to 48 | 163, 153, 159 | 138, 123, 148; settled 126, 123, 123 |
| crowded: first alert, ms | | 174, 165, 171 | 148, 153, 170 |
| 99%, ms | 190 to 340 | 743, 767, 697 | 718, 672, 804; in a later round 714, 663, 710 |
| the node's core-seconds in the wait | | 4.5, 4.6, 4.4 | 4.1, 4.1, 4.7 |
| crowded in 8 parts, ms | | 958, 923, 980 | 826, 891, 812 |
| three nodes, 20 whole streams and 280 filtered, s | 0.70 to 0.81 | 1.93, 1.79, 1.95 | 1.62, 1.60, 1.61 |
| their core-seconds | | 36, 35, 36 | 29, 30, 31 |
| the median filter among them, s | | 0.87, 0.80, 0.89 | 0.91, 0.91, 0.98 |
| 16 JSON streams, s | | not run | 4.0, 4.0, 4.6 |
| 280 that return four exposures behind as a fifth comes, three nodes on 9 cores, s | | not run | 11.6, 14.4, 13.6 |

**Small streams still wait for large ones**, though now only for processor time: whole streams' sockets take the cores that building needs. A lower priority for those writes is the next thing to try.

**Returning readers gained nothing.** With 93 of them on one node of five busy cores, the node built 1.07 times the four exposures. They caught up in 6.6 and 7.1 s, against 5.8 and 6.5 before, in two pairs of runs.
`slow-readers --scale 0.1`, with `memory-mib=1024`, built 0.86 times what it delivered.

**Congestion control by itself.** Where the cores are full it gains nothing that these runs could show: 743, 699 and 850 ms with BBR. Reading a cached crowded exposure with `curl`
took 0.31 to 0.41 s with `reno` and 0.49 to 0.51 with BBR, in one pair of runs on a busy machine. We chose `reno` and not cubic, which was not on the kernel's list for ordinary users.
Letting a connection's queue drain to half before refilling it changed nothing that we could see, and was dropped.

## What is left: building

A crowded exposure's wait is now its core-seconds divided by the cores. Building takes over half of them, and its profile is flat.
These are core-seconds for 400,000 alerts, from async-profiler on a busy machine.

| step | |
| --- | --- |
| unpacking blocks, and writing Avro | 0.62 |
| summary, scores and last limit | 0.41 |
| copying from the page cache, and checksums | 0.31 |
| walking the index, once to measure and once to read | 0.27 |
| putting chunks together | 0.18 |
| heads | 0.16 |
| rows of unflushed exposures | 0.12 |

| lead | outcome |
| --- | --- |
| One loop that unpacks all columns and writes the record | Built, and dropped: `AlertBench` gave 1.48 core-seconds against 1.51, side by side. We had blamed eight short loops' mispredicted exits |
| The JIT's usual traps, which let it move range checks out of loops | `AlertBench` 1.21 against 1.46. A node: 3.6 to 4.2 core-seconds against 4.1 to 4.7, but a first exposure of 1.24 to 1.57 s against 0.96 to 1.19. [The worst exposure still counts for more](first-exposures.md) |
| Building from the slice | Not built. A slice is now columns that an append does not copy, so only 12 ms lie between the decision and the tiles |
| Listing an exposure's first eighth apart, so that it starts sooner | Not built. It could take at most 30 ms from the first alert, and nothing from the last while the cores are full |
| Ready histories | Not built. A prototype took building from 1.7-2.0 core-seconds to 0.35-0.64, with 1.4 GB or more for a crowded field. A node of the default size has 0.9 GB for alerts, which its chunks need, so the switch would be off. It also needs the band in the pointing. It is the only lead that we know of that reaches the socket's floor |
