# Matching at the owners

## The problem

In 3.1.0 the leader fetched the objects near every detection, and applied the rule to all of them. Twelve nodes of two cores published 1.35 times as much as three.
With exposures of 400,000 the leader spent 3.3 of the cluster's 13 core-µs a detection, three times the mean, and the others were mostly idle.

The rule could not change, and two parts of it are not local. A chip's calibration needs exact medians, in two dependent passes. Joining and founding are greedy, so a chain of contests has no fixed length.
This entry says what we built, and why. Release 5 replaced it with [one matcher for a batch](one-matcher-for-a-batch.md).

## The options

| option | why not, or why |
| --- | --- |
| several resolvers, each for whole exposures | no gain on one field, or on a raster whose neighbours overlap, and every object still crosses a link |
| owners with a halo of their neighbours' rows | a chain can be longer than any halo |
| owners that iterate with their neighbours | tiles are scattered, so every node neighbours every other, and the rounds have no bound |
| histograms in place of medians | they add up, but change the bits |
| **owners settle what is closed, and one node settles the seam** | a fixed number of calls, the same bits, and the old resolver is its case with no pieces |

Only the last was built. The seam is 4.5% of the rows on three owners and 5.9% on twelve, at the default tile order.

## What each step costs

Core-ns a row on one thread, without the wire and the reads of the index. Four fifths of the rows are known stars, after six visits. A star marks what an overlapping successor must wait for.

| step | where | 400,000 rows, 12 owners | 40,000 rows, 3 owners |
| --- | --- | --- | --- |
| ids, order and directions; dealing out; copying | coordinator | 144 | 154 |
| search area | owners | 77 | 107 |
| candidates and gaps (* in the pieces that changed) | owners | 246 | 190 |
| * first pass of the calibration, with the border rows | coordinator | 68 | 86 |
| * measuring again; the second pass | owners; coordinator | 45; 19 | 38; 26 |
| * settling | owners | 221 | 198 |
| * the seam | coordinator | 44 | 30 |
| the overlay's entry | owners | 63 | 57 |
| assembling, packing and hashing | coordinator | 37 | 49 |
| all | | 964 | 935 |
| the same with every row in the seam | | 842 | 739 |

So sharing costs 14 to 27% more computing, and a third of it is the coordinator's. That third is why the coordinator is not the leader: on two cores it alone would take half of the leader at 3 million rows a second.
Taking turns by exposure shares out splitting, calibration and assembly at once. Reducers for groups of chips would have needed a fourth round trip, for a tenth of the work.

## Choices along the way

- **A piece is a range of one owner's tiles,** neither a shard nor a whole node. Pieces of a shard would be 150 rows in an ordinary exposure. One piece for a node would have to be measured again
  whenever a predecessor touched its rim. Ranges add little to the seam, since most edges already lie between two owners.
- **The first design sent more.** It had the splitter work out, for every row, whether it is alone within an arcminute. The rule seldom asks, so the owner now hands those rows back.
  It also sent the objects that border rows claim. An owner can find a superset of those itself, because a border row's odds need only its chip's fit and its crowd.
- **Gaps travel as whole micro-arcseconds.** The rule rounds their median, and rounding keeps the order. That is 20 bytes for a pair in place of 32.
- **The key is a digest of the inputs,** not the history's digest. That one needs the predecessor's packed decision and a trip through the leader, both of which would be on the chain.
- **No hedged calls.** A second replica could answer only if it were sent every overlay, which is 64 more bytes a row, always. Starting again without the node costs only when one fails.
  On three real nodes in a backlog, publishing paused for 0.64 s when an owner was killed, 1.05 s when one was frozen, and 1.67 s when the leader was killed (one run each, on a busy machine).
- **An owner's appends may trail.** At first every call named the latest commit, so one node that waited for a flush held up all. It has those exposures in its overlay anyway.
- **Settling under a guess** takes one of three round trips off the chain when no chip needs a shift. A wrong guess costs one more settling.
- **The leader's index of an announced field stays.** From the table we estimate 45 ms for a crowded exposure with it, on eight cores, and 90 at three owners, which must read their indexes. We did not time the two.

## Wrong guesses

- We gave a node up after the usual 0.24 s of silence. With twelve nodes on starved cores that happened ten times in 41 exposures, and each time threw away all the work under way.
- We then asked that the node not be heard at all for 0.4 s more. In the simulation a coordinator behind a slow link was heard now and then, and held up its exposure for 2.3 s.
  Now the leader's own ping must be answered within 0.6 s, and the longest of 100 stalls, under five kinds of fault, is 1.1 s.
- We let the leader time the coordinator. It cannot tell a slow one from a cold field, so a short limit gives up sound work. The coordinator now times its own steps, and judges owners against each other.

## How we know that it is exact

`SplitTest` holds the pieces against the plain statement of the rule, in 600 surveys of five overlapping visits, with tile orders from 0 to 13 and up to 39 owners.
Three of four seeds of the simulation send their exposures to the owners, all or some. `OwnerMatchingTest` strikes a node just after a chosen call, in a backlog.

| planted bug | caught by |
| --- | --- |
| no links by claims; no links between twins; solitude decided in the piece; a piece not measured again after one change | `SplitTest`, each |
| the seam's additions left out of the overlay; an exposure counted from both the shard and the overlay; an old replica that answers; overlap judged by one radius; a key without the owners | `OwnerMatchingTest` and `PipelineTest`, each |
| a key without the rows' hash | `PipelineTest`, whose rival senders give one id different rows |
| a guess that is not checked | `OwnerMatchingTest` |
| the object with a row's own id is not lent | nothing. It is always among the eight nearest, unless eight others lie within half a milliarcsecond |

## Results

Millions of detections a second until all are published, over four or forty fields in a row, whose neighbours overlap. In brackets are core-µs a detection: all nodes', and the busiest one's.
The new figures are single runs on a quiet machine. They include the pipelined commits and that day's work on the store, and precede the guess and the trailing appends, whose gains we did not time alone.

| rows, nodes x cores | 3.1.0 | at the owners |
| --- | --- | --- |
| 400,000, 3x2 | 0.42 to 0.45 (10; 4.5) | 0.79 (7.1; 2.4) |
| 400,000, 12x2 | 0.57 to 0.61 (13; 3.3) | 1.13 (14.2; 1.7) |
| 400,000, 3x8 | 1.36 to 1.51 (9; 4.6) | 2.00 (9.4; 3.3) |
| 40,000, 3x8 | 1.12 to 1.15 (12; 5.7) | 1.27 (13.1; 4.5) |

The busiest of twelve nodes fell from 3.0 times the mean to 1.44. But twelve nodes gave only 1.43 times as much as three, where we wanted 3, because a detection cost twice as much there.

## What saturates next

On three nodes the work is even, but it kept only 16 to 19 of 24 cores busy. We have not shown whether the chain or the bound on rows under way holds the rest back. With exposures of 40,000, after 16 million rows, a row took 12 core-µs: 3.1 to flush and merge, 1.3 to read indexes, 1.6 in the compiler, and 2.5 for
matching, slicing and appending together. On twelve nodes the busiest one was still full. Why a detection costs twice as much there is only partly known: after its warm-up every node compiles for about 7 core-seconds,
slices cross links, and five voters store each file. A run of twice the length gave 1.14 million a second at 13.2 core-µs, so the compiler is not most of it.

Beyond that these are estimates.

| limit | rows a second | remedy |
| --- | --- | --- |
| each voter receives and syncs 25 bytes a row, and the leader sends 6.5 to each | at 1 Gbit/s, about 5 million | keep each exposure's files on a group of its own |
| on one field, the coordinator's starred steps, and some 45 bytes a row that it receives | 15 million on two cores; 3 million at 1 Gbit/s | reducers by chip, or a recipe with histograms |
| twelve exposures under way | 12 times the rows over the time of one | a depth that follows the owners |

So 100 nodes would match no faster than about 30 of four cores, unless the voters' links are fast. At 1,000, an ordinary exposure has 40 rows for each owner and costs 4,000 calls, each step waits for the worst of a thousand pauses,
and any node's failure restarts the pipeline. Such a cluster should give a field to some tens of nodes, by placing larger tiles, and match many fields side by side.

A node that is slow, but always by less than the grace, is not noticed. It adds its delay to each step.
