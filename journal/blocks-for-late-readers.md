# Blocks for late readers

[Positions](a-reader-is-a-position.md) and [the spool](one-spool.md) replaced the convoys, and scattered readers still collapsed. This entry finds out why, and removes that.

## Where the time went

The job is `bench scattered --interval 0.7 --cold` on one node of two cores and 1 GiB. An exposure has 5,000 alerts of 5.7 kB, and its 287 readers take 49,000. They come back after 25 s on average, so about 10 GB are owed.
The past was loaded with `load bench`, so the node's compiler is still at work in the calm time. The cores are a Xeon's of 2.1 GHz, which ran nothing else, but the disk and the host were shared. Each column is one run.
Shares are from `perf` and the threads' own counters.

| cores | before: calm | before: behind | now: calm | now: behind |
| --- | --- | --- | --- | --- |
| working out heads | 0.32 | 0.28 | 0.34 | 0.39 |
| histories from the store | 0.29 | 0.33 | 0.20 | 0.25 |
| the spool's files | 0.02 | 0.07 | none | 0.26 |
| making and ordering chunks | 0.25 | 0.18 | 0.14 | 0.14 |
| sockets | 0.12 | 0.06 | 0.14 | 0.19 |
| the collector | 0.27 | 0.41 | 0.06 | 0.12 |
| the compiler, saving, matching and the rest | 0.44 | 0.37 | 0.46 | 0.29 |
| idle, while a thread waits for the disk | not measured | not measured | 0.1 | 0.1 to 0.45 |
| **MB/s; core-µs an alert** | 405; 25 | 51 to 205; 51 to 171 | 390; 19 | 320 to 570; 19 to 25 |
| the rear, from 50 s behind | | 85 s, after 60 s | | 16 s, after 70 s |

**The limit.** A byte costs 0.35 core-ns in the socket, and we put a copy from the page cache at 0.25. So the 10 GB need 6 core-seconds, which the 0.66 spare cores of the calm time have in 9 s.

Sending was a tenth of the work. A row costs about 45 core-µs for its head and 41 for its history, and a reader's copy of it costs 3. So each further reading of the store costs as much as fourteen readers.
The prototype read the store once, wrote every history, and found it by exposure and row. Ours read the store again for whoever came after the seven sheets that its index could hold.

## What was chosen

A **block** is the whole alerts of about 2 MB of a sheet. It lies in memory until all have passed it, and goes to a file if readers are behind it. There it takes 8 bytes of heap a row, and a reader needs no head.
The histories by object stay beneath, for fields that return.

| question | chosen | not chosen, and why (by reasoning, unless it has a figure) |
| --- | --- | --- |
| What do the files hold? | Whole alerts, by sheet and row | Histories under a smaller index by object. Each late reader would still need its sheet's heads, of which 1 GiB holds 50 |
| When is a block written? | While a whole stream or eight filters are behind it. Those that were cut count until they return | Always, as in the prototype: 180 MB/s in the plane. Only once a late reader has come: that is the second row below |
| Which file goes when there is no room? | None that is awaited. The newest block goes unwritten | The oldest. The rear then follows the deletions, and reads the store for as long as the night lasts: the fifth row below |
| Long histories? | By object in a stare or while nobody is late, and otherwise in blocks too | Blocks always: the headline's stare would be copied, at 4 GB/s |
| The page cache as the only memory? | No | Streams on time would write, and a full disk would stop all sharing |

## What each change gained

These are single runs at 0.7 s, and the host's other load moved them by a fifth. No reader was checked.

| build | calm, core-µs | MB/s in the first 30 s back | the rear's lag, from 50 s |
| --- | --- | --- | --- |
| before | 25 | 157 | 85 s after 60 s |
| blocks, written for open streams only | 21 | 99 | 45 s after 60 s |
| cut streams count too, and heap caches a third smaller. The disk was slow, and it was never calm | | 227 | 44 s after 50 s |
| eight delivery threads, and the walk's histories kept, which was dropped | 21 | 354 | 54 s after 50 s |
| a crowd's blocks share calls; one sheet an exposure; marking from a fixed share of the heap | 19 | 512 | 55 s after 70 s |
| awaited files stay, and blocks are found without their hits | 19 | 458 | 16 s after 70 s |

- **Calls.** A call of 2 MB searched all 64 shards for five rows each, and read every leaf again. Up to six blocks now share one. That took the store's part from 0.29 cores to 0.18.
- **The collector** marked without a pause, even with 240 MB live of 512, because its adaptive threshold subtracts the young generation. Smaller caches took it from 0.36 cores to 0.2 while behind, and a fixed threshold to 0.12.
  Dropped slabs then outlived the limit on direct memory, and forced a full collection every 10 s. The spare slabs now have room for what is being built, and the next run had none.
- **Threads.** With four for delivery, 0.3 cores were idle while readers were behind. With eight it was 0.1 when the disk was quick.

## On an idle machine

Each node had two cores of an AMD EPYC, and two or three cases ran side by side on one disk. Every reader was checked against the plain stream, except in the runs that were cut. The verifier did not run.

| case | calm; behind, core-µs an alert | rate against calm | half of the readers; nine tenths; all on time |
| --- | --- | --- | --- |
| 0.7 s | 15.2; 15.9 | 1.68 | 30; 31; 31 s |
| the same, cut | | | all within 30 s |
| the same on the shared Xeon, checked | 14.7; 20.1 | 1.43 | 47; 48; 50 s |
| 0.53 s | 14.3; 24.0 | **0.88** | **none in 100 s.** The rear went from 50 s to 81 |
| the same, cut after 70 s | | 0.89 | the rear was at 48 s |
| beside that, with blocks that return to memory | | 1.07 | the rear was at 29 s |
| three nodes, 0.4 s, which were 82% busy and never calm | 41.9; 62.7 | **0.68** | **none in 84 s** |
| 280 fields that never return, alerts of 720 bytes, 1,028 readers, 0.4 s | 2.1; 2.5 | 1.64 | 20; 21; 21 s, from 28 s behind |
| 0.22 s, about twice the capacity, for 51 s | 17.2 while behind | | not during the uploads |

There is no tail: oldest first brings all readers in together. At twice the capacity the node sent 480 to 850 MB/s, and the whole run cost 13.5 core-µs an alert, with its uploads.
Only the sixth row has the last change, by which a block returns to memory once a quarter of its rows have been read from its file. That one pair is all its evidence.
Three nodes were not profiled. Each builds every block for its own readers, so the store is read three times.

## A crowded exposure to 300 filters

`GroupsBench http` with 400,000 rows had gone from 10 to 13 core-seconds with the convoys to 33 to 41. Buying only the rows that have hits had already mended that: before the blocks, four exposures took 11.0 to 12.8 on shared cores, so the spool's lock was no cause.
With blocks, on 12 quiet cores, four took 9.8 to 13.7 core-seconds, and the longest waits were 0.75 to 1.0 s.
The benchmark does not run against the convoys' build, whose client lacks a call that it makes.

## Wrong guesses

- **That the walk's histories would spare the second reading.** We let `WalkedHistories` keep those of up to 16 KiB, in 39 MB. The store's part fell by 0.10 cores, the walk rose by 0.07 and the collector by 0.07. It was two constants, and is not kept. Outside the heap it might gain 0.1.
- **That making heads which nobody wants yet was a cause.** They must be made once in any case, and no head was made twice.
- **That a screen is always cheaper for a few late filters.** Its rows belong to no shared sheet, so it passes the files by. In the simulation seven such filters kept a node at 85% load behind for good. No screen is now taken where files are.
- **That waiting streams tell the size of a crowd.** The first to come wait for nothing, and each read its own rows. The sift has counted them already.
- **That every sheet's keys have lengths.** A counter's have none, and a stream that came after one got 4,096 alerts in a chunk, however long. `ManyStreamsTest.chunksKeepTheirSizeWhereACounterHasListedTheSheetFirst` had 491 kB where 32 were allowed.

## What stands in the way

- **The fixed costs.** Heads and their histories take 0.55 to 0.65 cores at 0.7 s, and 0.75 at 0.53 s, whoever reads. On these cores 0.53 s leaves almost nothing to catch up with: in one run the rear went from 50 s to 67 in 90 s, at 0.6 of the calm rate.
  In that run the cores also waited for the shared disk for up to 0.3 of their 2, and the files had room for 80 of the 94 exposures.
- **Cold files.** The benchmark drops them from the page cache every 13 s, so each byte is read from the disk about four times, mostly a row at a time.
- **A small disk.** Files take a quarter of what is free. Past that, each exposure costs one more reading of the store.
- `Loan` and the two caches of sheets remain. We did not time JSON without the first, and the second keeps a replay from pushing out live sheets.
