# A stare with full caches, and past capacity

Figures are single runs on three nodes of three cores and 1,536 MiB, with 7,500 detections and histories of 1,000, as in [the cold start](cold-stare.md).

## Hot histories leave the heap

After 15 s of a stare, every node marked its heap all the time, and had a full collection every 5 to 10 s. About 60% of the heap was live, and over a quarter of that was hot histories.
Meanwhile 672 MiB outside the heap, at the default, held chunks that had been sent.

| | steady, five exposures a second | twenty a second, at 24 to 36 s |
| --- | --- | --- |
| on the heap | full collections | not run |
| with `G1ReservePercent=20` | none; the collector's threads take 14% of the time | 1.2 GB/s, with full collections; 25% |
| in pages outside the heap | none; 7% | 2.3 GB/s, and 1.3 in a later run; 14% |

So they now borrow from the chunks' memory, which shrinks by as much. That suits both, since a chunk of hot histories is cheap to build again. The price is paid by many whole streams that drift apart while
histories are hot that they do not use: they have a third of the cache, for up to four minutes. We did not time that. c7efeacc, "Keep hot histories outside the heap, in memory that chunks lend", removed the first design.

Sending straight from the pages would save one copy, 3 to 6% of a node's time. But every reader of a chunk would have to take an alert in pieces, so we did not build it.

With uneven histories, a third of all joins were of histories under 8 KiB, which were never kept. In a sparse field each costs a leaf and a block of every level, however short it is. They are now kept too,
and finding pieces fell from 4.5% of a profile to 1.5%.

## Past capacity

**Ten whole streams beside 1,000 filters** ask for about twice what these nodes can send. They sent 6.1 to 7.4 GB/s in every four seconds of the 30, narrow filters waited 0.33 s (at worst 0.64), and all had caught up 35 s after the end.
Lists and heads have their own share of the delivery threads, so they do not queue behind chunks. We did not time that alone.

**Twenty exposures a second** are also about twice too many, and there the aim of nine tenths is missed. Saving and matching go first and take their share of the cores, so 1.2 to 2.3 GB/s are left of 4.
Narrow filters waited up to 43 and 52 s after 40 s of it, so a longer overload would take them past the minute.

A stream that lags past the owners' recent heads had every history walked. Two smaller owners now trail the first, and in `OwnerTest` a laggard costs one walk an object. **The cluster's rate did not show a gain:** 2.1 to 2.6 GB/s with them and without,
where streams that still have their heads get 3.8. Such a stream also lists its sheets again with their lengths, and asks for heads a chunk at a time, and those costs remain.

## A node dies

`bench paced --shape 3x3 --detections 5000 --filtered 1200 --history hit --kill other`, with 2,048 MiB, has two thirds of the target's load for each core. The worst waits of the last three runs:

| | seconds |
| --- | --- |
| the whole stream | 3.7, 2.4, 2.3 |
| the slowest narrow filter | 10.6, 7.4, 6.9 |

The first was before the rehearsal had JSON, Arrow and Zstandard. In the second, two of 723 narrow filters were over 4 s later than the first, and nearly all that were late took long histories in JSON or compressed.
Rendering gives way to plain streams while those catch up, and the streams that need most of it come last. We guessed that they also paid for time that they had used while the pool was idle. Forgiving that gave the third run, and was not kept.

## Smaller things

- The fair pool swept all its clients after most tasks, under its lock: 1.5% of a node's time with 1,700 streams, and 0.5% now.
- Rendering had two limits of half the cores, one for small blocks and one for large. They are now one limit of all the cores.
- Ten minutes of light alerts, while the stars' histories grew from 600 to 3,600, waited 0.10 s, 0.26 at the 99th percentile, and 0.38 at worst.
- A node of 512 MiB under 0.6 GB/s of this stare peaked at 589 MiB, within the allowance that the manual states.

## What an entry costs

About 115 core-ns here with 1,800 filters, of which the sockets' threads take 20, planning and sending 20, and heads and joins 19. The aim of 25 was for a stream with no filters. Plain sockets take 10 on this machine,
and saving, matching and upkeep take over 25 by themselves, so delivery cannot reach it alone.
