# A row, beside release 4

## The problem

Release 5 made a row dearer than 4.1.0 did, before it reaches the stream server. [The last attempt](a-row-from-upload-to-reader.md) blamed a full heap. A reading of the code added that short histories cross links, and that heads travel twice.

All runs here had eight cores of a Xeon whose other cores were busy. The same build's processor time varied by a quarter between runs, so we went by counted work, and by shares of a profile.
Unless a shape is named, the three nodes share the eight cores. Each then has the threads of a node of 3x8, and fills its heap in the same way.

## Where the time goes

These are shares of the nodes' processor time before the changes, from async-profiler.

| % | `rate`, 16 exposures on 3x2 | `backlog` at half scale, to 7 whole streams and 93 filters | `crowded` at half scale, to the same |
| --- | --- | --- | --- |
| the tiles' objects, and the rule | 16 | 4 | 2 |
| flushes | 6 | 3 | |
| walks and states, for heads | 23 | 15 | 6 |
| packing heads | 3 | 2 | 1 |
| unpacking them | 1 | 4 | 2 |
| joining histories | 5 | 8 | 6 |
| links between nodes | 3 | 11 | 3 |
| the spool of histories by object, and copies of blocks | 1 | 5 | 18 |
| subscribers' sockets | 1 | 4 | 8 |
| the collector | 14 | 9 | 8 |
| the compiler | 9 | 13 | 20 |

The reading was right about links in a backlog. It was wrong about the crowded exposure, whose histories were already too long for the owners' kept alerts, and were read where they were wanted.

## What each change gained

| change | by itself |
| --- | --- |
| **Short histories are read from a node's own replica,** and owners keep no walked alerts | 96 MiB of heap and 360 lines less, and no history crosses a link among three nodes whose field is cached. One pair took 121 core-seconds for 143, but see the wrong guesses |
| **A node without a replica fetches only the records,** and joins them to its heads | By the formats, 460 of about 880 bytes a row at a history of ten. Not timed by itself |
| **A busy owner is awaited** by nodes that are as busy, and a stand-in drops a job whose asker has left | 6.4 million alerts took 6.4 to 7.0 million walks in six runs, for 8.0 to 10.3 in five. The links carried 1.0 GB for 1.7 |
| **The running states have 64 locks** | With 32 threads on one node, waits for them fell from 29 thread-seconds to 2. From the decision to the first alert took 104 ms for 148, and was then bound by the eight cores, as the whole wait was in both |
| **Regions of 4 MiB** | See below |

### Heads that were made twice

A stream asks for heads some exposures ahead, so in a backlog a call takes over 2 s at a sound owner. That counted as slow. The next replica then made the same heads, behind its own and though the owner had answered meanwhile, fell behind, and was passed over in turn.
With a collector that never pauses, there were still a third more walks than alerts, so pauses were not the cause.

We weighed three other rules. A replica that refuses while it is busy cannot tell a late owner from one that has refused. An asker that waits while it is busy itself would also wait for a hung disk. And one that waits while any calls are answered would never leave a starved node.
So the owner must be making heads on at least a quarter of its cores, and the asker must be at least half as busy.

A node that the leader has given up as a matcher, or that pauses for a quarter of a second, is still passed over. While the whole test suite ran on the same cores, there were 2 to 32% more walks than alerts.

### The states' locks

These had been [tried and removed](a-row-from-upload-to-reader.md#a-crowded-exposure-to-one-reader), since nine cores gained nothing. Eight gain nothing in the whole wait either. But one lock bounds the heads' stage at about a microsecond a row however many cores there are, and each part of a stream waits for half of all pages.
That fits the owners who used 7.4 of 32 cores. We could not time 32 cores.

### The collector

In mid-backlog a node had 570 to 710 MB alive, in many small shares, and promoted 1.6 KB a row. Each cell is one run of `rate --exposures 16`. The threads that match and flush do the same work in each, and so are the yardstick.

| setting | the collector's time over theirs | full collections |
| --- | --- | --- |
| regions of 16 MiB | 1.01, 1.11, 0.90, 0.92 | 4, 5, 4, 6 |
| **4 MiB** | 0.75, 0.79, 0.89 | 2, 6, 2 |
| 2 MiB | 0.74 | 1 |
| 4 MiB, promotion at once, and only sparse regions in mixed collections | 1.13 | 2 |
| 4 MiB, eight marking threads, and two mixed collections a cycle | 0.90 | 2 |
| ZGC | 1.50 | 0 |

That agrees with [the four earlier runs](figures-of-release-5.md#why-a-backlog-is-slower-than-in-410). With 2 MiB, arrays in regions of their own took 660 MB, and buffers of a megabyte would be among them.
Trying the largest exposures found [a bug](bugs/backlog-of-largest-exposures-ends-nodes.md), which had nothing to do with the regions.

## Wrong guesses

- That the kept alerts cost a seventh, as "Read short histories from a node's own replica" says. That was one pair, before we knew of the repeated heads. By the profile they spared a second search for half of the rows, which is about 5%, and cost nearly as much in records and collections. They went for the links' sake, and the heap's.
- That merges were starved. Our scratch disk was too full for them, which also made the reads of several runs a quarter dearer. With room, merging much-read replicas at five levels in a backlog, and not ten, changed nothing that we could tell from chance.
- That deciding a lone exposure had long serial steps. Of the 330 ms from the upload's start to the first head, no single-threaded step took over 11, apart from receiving the body.

## What stands in the way

These ran in turn, with a new seed for each round: `bench rate --shape 3x2 --exposures 16`, in core-µs a row from the nodes' own processor times. The whole test suite shared the cores, at least in the first round.
Only that round's run of the new build was checked, with one exposure verified.

| round | 4.1.0 | 5.0.0 | now | walks for 6.4 million alerts: 5.0.0; now |
| --- | --- | --- | --- | --- |
| 1 | 13.9 | 14.7 | 12.1 | 8.2; 6.5 million |
| 2 | 10.3 | 14.5 | 11.7 | 8.1; 6.4 |
| 3 | 9.4 | 14.9 | 12.0 | 8.6; 6.4 |

So a row costs about a fifth less than in 5.0.0. **The aim of 4.1.0's cost is missed,** by 13 and 28% in the calmer rounds.

Release 5 does all that 4.1.0 does for a row. Beside that it packs, stores, cuts and unpacks a head, which takes about 7%, and reads the history a second time, which takes 10 to 13%.
No frame of the store or the formulas has over 2% by itself, but for the kernel's copies of what is read.

Only one reading would close that gap. It needs the records kept from the walk until the reader comes, and in a backlog readers are gigabytes behind. Kept outside the heap, with the old share of hits, they would gain about 4% on this benchmark and nothing in a real backlog. We did not build that.
