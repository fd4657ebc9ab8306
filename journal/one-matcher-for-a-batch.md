# One matcher for a batch

## The problem

On separate machines of four cores, 3 ms apart, twelve nodes of 4.1.0 published 22 ordinary exposures a second and delivered 13, with half of their cores idle. That was 2.0 and 1.3 times what three did.
[An earlier entry](what-grows-with-nodes.md) had suspected shared caches. Nobody had looked at what an exposure waits for.

## The trace

A throw-away patch noted every call between nodes and every stage, and held each message for 15 ms, since this kernel has no `netem`. With so long a round trip, and exposures of only 17,000 rows, waits show on twelve processes with a core each.
The load was a row of ten fields whose neighbours overlap at an edge, as a survey's do. These are medians, in round trips.

| stage | time | in series with |
| --- | --- | --- |
| saving: ask the leader, write the file, log it | 6 | the sender's window, of six uploads |
| waiting for a place among the twelve under way | 31 | |
| the coordinator fetches the rows, and splits them | 3.6 | |
| `Measure`, which waits for the neighbour's `Conclude` | **13.5** | every exposure before it in the row |
| `MeasureAgain` with `Settle`; `Conclude` | 1.8; 1.7 | the next exposure |
| storing and logging the decision | 4 | |
| a replica hears of it, reads the register, and fetches its slices | 3 | |

So the backlog waited for matching. Between two exposures that overlap lay two and a half round trips and five steps of computing, three of which ended with the slowest of twelve busy nodes. More nodes only made that longer.
Each exposure also made 48 calls to match, and 26 to 43 pings. Twelve readers of parts made 143 calls to list it and 115 to build it, of which 92% crossed a link.

## The options

The rule ties a whole exposure together: the scatter of each grade of strength, and the marks of age, are medians over all its rows. One changed object at an edge may change every confidence. So exposures that overlap are a true chain, and what can be chosen is the length of a link.

| option | a link | why not, or why |
| --- | --- | --- |
| owners that wait tile by tile | as before | the medians need every tile, so the barriers stay |
| whole batches at the owners | as before, for each exposure | 300 small exposures a second would leave 3.3 ms for a link |
| decide on stale objects, and again if a neighbour changed them | none, if the guess holds | on a raster it never holds, so all is computed twice |
| **one node decides a whole batch, and the nodes take turns** | the rule on one node, and half a round trip | it is also the only way that small exposures, announced fields and lost decisions could take, so one way serves all |

[The owners' entry](matching-at-owners.md) had dismissed the last option: "no gain on a raster whose neighbours overlap". That was a wrong guess. Only a third of matching depends on the neighbour. Decoding, sorting, the search area and the reads of the tiles do not.

The pieces, the seam, the overlay, the barriers, the choice of owners and the change between two ways of matching all went. A replica that is slow or dead now costs one hedged request, where it restarted the pipeline.

## Small exposures

A batch indexed all its objects anew for each exposure, and copied them all to add each one's sightings. Now each exposure takes only the objects in its own area. The additions are kept in a few sorted parts, which merge when they are of a like size,
so a batch of one field's visits does not cost the square of their number.

## What it costs

- An exposure's objects must fit on one node. That was already so for an announced field, and whenever the owners failed.
- A lone exposure's rule runs on one node's cores.
- In a stare, each batch is sent the additions of every batch that is not yet committed.
  So no batch begins while four near it are being matched, and additions travel bit-packed. Without that bound, 26 crowded batches on twelve nodes would each have been sent 400 MB. We saw that by arithmetic, and not in a run.

## The trace again

With the same load and delay, an exposure's matching began as soon as it was saved, where it had waited 31 round trips. It was decided 16 round trips after it was saved, where that had taken 59. Matching made 16 calls for 49.
The rate rose only from 14 to 17 exposures a second, because the sender's six open uploads now set it. `ingest` keeps up to 64 open, so `bench rate` now does too.

## Where a part lies

A part was already some whole shards, but those were scattered. Each node is now the preferred replica of a run of shards in the parts' order, and the other replicas stay scattered, so that all nodes help to replace one.

| cluster | share of part I of n whose preferred replica is node I |
| --- | --- |
| any, before | 1 in n |
| founded with 12, without and with three zones | 99%; 97% |
| grown from 3 to 12 | the same |
| grown from 11 to 12, which moves only the newcomer's share | about 60% |

A redirect would break readers that follow none, such as plain `curl`. So our clients work the node out from the part and their list of nodes, and any node still serves any part.

## The rule's own cost

One thread, 40,000 rows over 120,000 stars after twelve visits, in ns a row. Old and new ran side by side on a busy machine, and gave the same bits.

| change | preparing | the verdicts |
| --- | --- | --- |
| none | 74 | 407 to 423 |
| no index, but a gallop from the last query; a sample is dealt into buckets once; an object with a row's own id is looked for among its candidates | 54 | 316 |
| the same, but with the index kept, and its cells as large as the field's density allows | 58 | 314 |

The gallop needs no table, but with 400,000 rows and a dense cluster it took 598 for 543: a square that spans a large cell's edge has many points between its corners. So the index stayed.
Tables for recipe 4's variances and densities, and counting one-offs once, were too small to show through the noise. Recipe 4 had added a third to the rule on this sky (939 for 711 in all), and we have no clean figure since.
Merging each chunk's own blocks into the search area, in place of sorting them, gained nothing. Finding an area's ids among 16 to a range fell from 135 to 39 ns a range, by galloping.

## Faults on the way

- A node with a slow disk held a backlog up for 11 s, since only the rule itself was timed, and not the steps before it. Now every step is.
- The try after that asked the same node for objects first, which made 1.9 s. The leader now ranks it last.
- A profile showed a crowded field being thinned, though it fitted many times over. One node now divides an answer's room among all 256 shards, so a star cluster's shard needed a second read, and any second read had all pieces thinned. Now only what passes that room is.
- A node that stopped for 250 ms at a time took three pauses to find. Its lags are now added up, and over eight simulated sites it costs at most 1.53 times what a frozen one does.

## Results

Single runs of `bench rate` on a separate machine of 32 cores, from the commit before this work to one that also has that day's changes to the log, the heads and delivery. So they do not show what matching gained by itself.
Every subscriber was checked against the plain stream, but the verifier was left out for time. The runs last about 10 s, so compiling is a large share of their core-time.

| load | shape | published a second | delivered a second | core-µs a delivered row | busiest node over the mean, delivering |
| --- | --- | --- | --- | --- | --- |
| 120 ordinary exposures that overlap, 3 ms | 3x2 | 329,000 to 387,000 | 222,000 to 211,000 | 25 to 25 | 1.03 to 1.07 |
| the same | 12x2 | 533,000 to 557,000 | 381,000 to 453,000 | 46 to 32 | 1.28 to **1.59** |
| 800 exposures of 1,000 rows | 3x2 | 83 to 139 exposures | 64 to 92 exposures | 71 to 52 | 1.28 to 1.26 |
| 12 crowded exposures of one field, 3 ms | 3x8 | 489,000 to 506,000 | 432,000 to 386,000 | 25 to 27 | 1.06 to 1.12 |

**Every aim is missed.** Twelve nodes deliver 2.1 times what three do, where they gave 1.7, and a little of that is three being slower. On twelve, publishing now ends 0.9 s after the last save, so saving sets the rate, and the busiest node used about two cores while the mean used 1.2. We did not find out which node that was.
The rates with a delay are far below [the earlier ones without](what-grows-with-nodes.md), for both commits. The stare kept only 7 of 24 cores busy while publishing. We have not shown whether the delay, the way it is made, the disk or the short run is the cause.

**A lone crowded exposure waits longer, which it was not meant to.** These are medians of six, to eight parts and from when it was due.

| shape | from saved to decided | the whole wait |
| --- | --- | --- |
| 3x8 | 0.26 to 0.29 s | 0.59 to 0.69 s |
| 12x2 | 0.35 to 0.56 s | 0.92 to 1.19 s |

The rule on two cores, in place of 24, is the price of this design, and we had guessed 0.05 s for it. An earlier run, before the fix to thinning and others' changes, gave 0.88 and 1.25 s. Ordinary lone exposures were not timed.
To win it back without the barriers, the tiles could find each row's candidates and gaps as they read the objects, which is about half of the verdicts' work, in the one call that is made anyway. A batch that follows an overlapping one would redo only the rows that it changed, which would also shorten the chain.

Exposures of one field stop scaling at one node's cores. The verdicts and additions take about 0.6 core-µs a crowded row, a fifth of it on one thread. So by estimate the limit is about 2.5 million rows a second on two cores, and 5 million on eight, however many nodes there are. No run has come near that.

## A question for separate machines

Do twelve machines now deliver three times what three do? One machine has two cores for each of twelve nodes, shares their caches, and has no tunnels. [The answer](a-backlog-on-twelve-machines.md) has its own entry.
