# From the upload to the append, at millions of rows a second

## The problem

With [decisions pipelined](pipelined-decisions.md), three million detections a second on 24 cores leave 8 core-µs for each, delivery included. A profile of three nodes with crowded exposures gave about 1.2 µs
to parsing, saving and cutting. Several of those steps ran on every voter, and following was stop and wait.

The machine was shared and overloaded throughout, so figures are processor time, and mostly of single runs.

## Work for each row

One thread, an exposure of 400,000 rows on 196 chips, 256 shards. Cells are ns a row in two runs. The files have the same bytes before and after.

| step | before | after | change |
| --- | --- | --- | --- |
| pack the rows | 50, 50 | 26, 23 | Each value had passed through a lambda, at a call site that saw nine kinds. Now a block of 128 does |
| unpack them | 38, 42 | 12, 12 | the same |
| pack; unpack a decision | 26, 16; 18, 12 | 12, 9; 7, 5 | the same |
| sort 400,000 ids | 35, 20 | 10, 9 | The radix sort stops at 11 bits more than would count the keys, and settles the few ties by insertion |
| cut into slices | 81, 95 | 38, 35 | That sort, and rows are dealt out in their own order. Gathering a shard's rows had used about a seventh of each cache line, in six columns. The two were not timed apart |
| parse and check | 168, 163 | 163, 108 | Batches begin at their likely size, and rows are sorted by chip first. **The gain is within the noise;** allocation fell from 202 to 171 bytes |
| hash; footprint | 27; 20 | the same | |

A cheaper bound for the pile-up check, from bands of declination, fails on paper: it gives 43 million pairs for a crowded exposure, against a limit of 5.

## Other changes

| change | by itself |
| --- | --- |
| **A folder's file system is found once.** Each look at the free space had read the table of mounts | That look was 8% of the profile's samples, and is no longer among the first sixty. It grows with the mounts, of which this machine has many |
| **Parsing reserves by the body's size,** and reads again with the full limit if the guess was low | 81 MB for a crowded exposure and 15 for an ordinary one, against 240 for any. The old figure did not fit beside three crowded decisions. Not timed |
| **A node reports news at most every 40 ms** | 2,000 exposures of 20 rows cost three nodes 35 core-seconds, against 50, both without compiling. An exposure may count as published up to 40 ms later. No live alert waits for that |
| **A new register row alone causes no report,** and the follower adds up its memory only when it has something to append | Not timed. That sum had been a fifth of the control thread with such exposures |
| **Slices are fetched ahead,** up to 900,000 rows, and appended in tasks of 16,384 rows instead of one for each shard | Not timed. It saves waiting, which a machine with no idle core cannot show |

The ZTF table's 13,637 exposures took 32 s and 202 core-seconds. 3.1.0 took 177 and 225 s, and 361 and 408 core-seconds, just before and after. It needs about 30 s on a quiet machine, so this shows only that they got no slower, and suffer less from load.

## What lost: voters that take turns at cutting

Every voter cuts every row, whatever it holds. So in a backlog we let a site's voters take turns by exposure, if each held under 40% of the shards. On twelve nodes, with 24 exposures of 200,000, the five voters' samples were, in core-ms:

| | unpack and cut | encode, send and receive | the same on the seven other nodes, as a control |
| --- | --- | --- | --- |
| each cuts its own | 1,700 | 4,090 | 3,755 |
| in turns | 570 | 5,225 | 3,850 |

At 55 ns a row, cutting everything costs a voter what fetching a quarter over TLS does. And every node then waits for every voter. With more nodes the processors would gain, but the voters' links fill first, and turns add to those.
"Fetch slices ahead, share out the cutting, and bound the backlog in rows" (b143e81e) has it, and "Let each voter cut its own slices again" (dc428fd5) removes it.

## The backlog's bound

120 exposures are an hour at the survey's pace, and six seconds at 20 a second. The bound is now 1,200 exposures, which is the promised minute at that pace, or 50 million detections.
The leader turns both into one count, at the mean size of those that wait, and puts that into the entry as before. So the ledger is unchanged, and it needs no feature level.
Exposures of over 416,000 rows now meet the bound sooner than they did: the largest after 25.

## What saturates next

Each voter still receives, hashes, syncs and cuts every row, and the five send every other node its slices at 41 bytes a row for each replica. On many nodes that is about 25 bytes in and 25 out for each voter and row,
so a link of 1 Gbit/s carries 5 million rows a second, with 100 nodes as with 1,000 (arithmetic, not measured). Past that, rows must be saved on other nodes than the voters.

A tiny exposure still moves the position of every shard on every node, and a report still lists them all.
