# A table of objects that is never up to date

"Which stars have risen, and have over 20 detections?" could be answered only by replaying every alert. The aim was under 2 s for 100 million objects, at most twice DuckDB's time on Parquet, and under 10% on the main job.
All pages of an answer had to be as of one exposure, also after a node dies.

## The options

| design | a query on 12 million objects | why not |
| --- | --- | --- |
| walk every light curve | 23 core-s, of which about a sixth packs the table | 100 times too slow, and it grows with the histories |
| update a row with each alert | not built | It puts a summary on the live path of all three replicas, though heads are made only on demand. A later page needs old versions of rows |
| a snapshot that each query pins | not built | The snapshot dies with its node, and the public decides what the disk holds |
| **stretches, each as of its own exposure, and a walk of what differs** | 0.17 core-s | chosen |

A row is a function of a light curve and an exposure, so the store already has every old version. The chosen table only spares the walk of objects that nothing has touched.
Since the empty table is true as of exposure 0, there is no separate build, repair, upgrade or state of "not ready": a first query is just a slow one. It took 3.7 s here.

The first plan was one exposure for each shard, with the touched objects read from the visits between. But visits are by time, so a step that is bounded by ids would read all of them again, and one night's list need not fit in memory.
The index is by id, and already has each piece's last detection. It can name too many objects, which only costs a walk.

**The price** is paid by the first query after many alerts, which walks their objects' histories. Upkeep takes 4% of one thread while exposures come. So at the main job's rate on fields that change,
it falls behind until the exposures pause or somebody asks, and a query of the whole sky may be refused at 50 s until enough is caught up. On a stare, each new exposure costs the next query the stare's histories.
Owners' running states could spare that, but they lack the minima and the means, and only one replica has them.

## Against DuckDB

`bench-objects` with 12,089,986 objects, three nodes and one replica, on eight cores of an overloaded machine, so the figures are core-seconds. Ours include HTTP, the collector and the compiler. DuckDB read one Parquet file that it had
written itself from our export, which was faster for it than the export's own files.

| question | first version | now | DuckDB |
| --- | --- | --- | --- |
| `nDetections > 20 AND rise180 > 100000`, 80 rows | 0.17 | 0.17 | 0.38 |
| count `maxFlux_r - minFlux_r > 30000 AND meanFlux_g > 0` | 0.47 | 0.23 | 0.17 |
| count `lastFlux > 20000 AND lastMjd - firstMjd < 1 AND score > 0.5` | 0.40 | 0.25 | 0.25 |
| `nNights >= 5 AND abs(galLat) > 20`, the first 100 by `rise30` | 0.24 | 0.19 | 1.76 |
| the first 100 by `lastFlux * score` | 0.48 | 0.31 | 1.51 |
| count `dec > -55 AND lastFlux > 1000` | 1.31 | 0.20 | 0.15 |

Two changes lie between the columns, and were timed together. The last line's gain is mostly the second's, and the lines without a position gain only by the first.

1. Five in six of a band's values are null, and the test for null was a branch that the processor could not predict. Cells now rise with their values, so a bound is a comparison of integers without a branch.
2. Positions are not stored, since they would add 16 bytes to 21. Working one out took a third of all samples. A bound on a coordinate now has a scope, as a cone has, and decides whole HEALPix cells of sorted ids. Replays skip by the same scope.

The queries' pool has five threads on eight cores, so a ratio of waits can be up to 1.6 times that of core-seconds.

## Bytes

The table took 21 bytes an object, beside 55 in the shards and 68 in DuckDB's file. Each column is a guess and its exceptions, and the guess for a band's minimum, maximum and mean is its last flux.
So an object that was seen once pays for its id, its time, its score and two copies of its flux.

## Beside the main job

`bench paced` sent 2,000 detections twice a second with histories of 1,000 to 200 subscribers, over 4 million other objects. All three nodes shared eight busy cores, and each figure is from one run.

| | median wait | 99th percentile | the queries' pool, of all the nodes' time |
| --- | --- | --- | --- |
| no queries | 0.13 s | 0.21 s | 5 to 6%, with upkeep and the slow readers' replays |
| 12 clients sorting the whole table without pause | 0.24 s | 0.36 s | 55% |

## What went wrong on the way

- A long curve remembers its last assessment for the alerts of twins. The row's assessment has no upper limit, so sharing that memory would have changed an alert's bytes. The walk bypasses it.
- Going back from a stretch needs the withdrawals up to the stretch's exposure, and not only those up to the query's.
- Sending a watchlist's ids to every shard made each of 256 go through all of them. Each now gets its own.

## At full size

`bench-objects --objects 100000000 --shape 3x8` made 102.8 million objects. This is one run, on a machine whose host took about a sixth of the processor time, and beside an idle cluster. Selective questions and orders over the whole sky took 0.06 to 0.43 s, and 0.7 to 5.3 core-seconds.
The first query after the load took 19.6 s, since it had most of the table to make, and one after a further exposure 0.19 s. DuckDB was not run at this size.

## Why the first query stays slow

Making a row takes 1.4 to 2 core-µs with short histories. The profile is flat: reading the curve takes three tenths, the newest alert's scores a quarter, packing a tenth, and the index most of the rest.
Only the listing had waste, a sixth of the time with many layers, since each layer was listed up to the whole limit of a step. It now stops at the last id that can count. That gain was not timed.

So 103 million rows cost at least 140 core-seconds: 10 s on the fifteen threads that queries have, and 6 s on all 24 cores. Only upkeep could bring that to 2 s, and the bench adds objects hundreds of times as fast as a survey does.
But a detection costs only about 14 core-µs until it is published, so keeping up with a stream of new objects would cost a tenth more for each replica that did it. The main job comes first, and upkeep keeps its 4% of a thread.

## What upkeep costs

One node took 30,000 detections a second with histories of 400 to 600 and 300 filters, on shared cores. The table's code had 1.0% of 104 core-seconds in a profile, with the loading and without the compiler.

## Cones against 3.1.0

A plain cone now has 44 columns, and had 4. These are a node's core-ms for a cone of 274 objects, on a field of 1,500 visits, each from one run on a busy machine.

| | warm | files evicted |
| --- | --- | --- |
| 3.1.0 | 1.1 | 2.1 |
| with `columns=` naming the old four, as Python's `cone()` does | 1.2, 1.4 | 3.0, 2.6 |
| whole rows, by unpacking all of each block | 4.4 | 6.3 |
| whole rows, picked out of the blocks | 3.2 | 5.3 |

So a request that names no columns **is slower than it was**, by about 2 ms. We kept the whole rows, since a cone that gives only positions was one of the complaints.

Whether to walk a few objects or read their block was first judged by their number alone, so a small cone on a deep field walked whole histories beside a table that had the rows. The stretch's longest history now counts too.

## Pages of a watchlist

Each page searched the whole list. A cache would have held tens of megabytes for clients that may have left, and the next page may go to another node. Instead a page by id searches from its first id on, and goes four times as far whenever it is not yet full.
With 610,000 cones a page fell from 3.0 core-seconds to 0.9, most of which reads the list. A page with `orderBy` still needs all of it, so a long answer is best asked for as one table.
