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
