# Making association fast, and safe from pile-ups

## The problem

One resolver decides every exposure, so the rule is on the critical path. The aim was 30 ms for 400,000 detections against
2 million objects. And whatever ingest accepts must be decided too. The rule is stated as "sort all pairs, then walk the
list". The densest legal exposure (2,000,000 detections, six to each cell of order 18) leaves some 620,000 objects behind
it. At a radius of 10 arcsec that is about 900 for each detection: 1.8 billion pairs, or over 20 GB.

## Options

The first three were dropped on paper, and not built.

| option | why not |
| --- | --- |
| list and sort the pairs | the 20 GB, and the walk is serial. It survives as the tests' reference |
| cut the pairs into connected groups, and run those in parallel | a pile-up is one group |
| a heap with each detection's best remaining object | bounded memory, but when a crowd competes for the same objects, every take sends the whole crowd searching again. Serial too |
| **chains of nearest neighbours** | built |

A pair that is the best for both its detection and its object cannot be disturbed by any other, so it can be settled at
once. If the object has a nearer detection, settle that one first. Pairs get shorter along the chain, so it ends, and every
detection costs about two attempts however many pairs there are. Founding has the same shape, with "a stronger twin" for "a
nearer detection", so nothing is sorted by strength either.

I had planned a parallel fast path for uncontested detections and a serial one for the rest. It was not needed. Outcomes
never change once known, so threads can run the chains with one compare-and-set for each object, and a stale read only
causes another look. One check after that compare-and-set is essential; with it removed, the test that races threads
against the plain reference fails.

Two more things keep the cost with the detections. An anchor's vector is computed only when a search comes near it, in pages
made on demand. And the search walks the sorted ids as a quadtree, from where the last search was, in a square that shrinks
with every find. I expected `StrictMath` to need an approximate first pass, but the whole job fits the budget without one.

## Figures

`AssociationBenchmark`, in the tests, on a shared 32-core machine with a load average of 5 to 25. Medians, warm.

| detections, objects | prepare | decide | worst of each | CPU | on one thread |
| --- | --- | --- | --- | --- | --- |
| 400,000, 2 million | 11 ms | 9 ms | 30, 21 ms | 0.30 s | 0.15 s |
| the same, handed all 2 million | 12 ms | 11 ms | 22, 21 ms | 0.31 s | 0.18 s |
| 40,000, 200,000 | 3.3 ms | 1.3 ms | 17, 9 ms | 33 ms | 11 ms |
| 1, handed 2 million | 0.3 µs | 3.7 µs | | | |

Thirty-two threads use two to three times the CPU of one.

Pile-ups at the limit of ingest, about the pole, worst of 12 visits, in a heap of 500 MB:

| cells x detections in each | radius 2″: wall, CPU | radius 10″: wall, CPU |
| --- | --- | --- |
| 1 x 3,162 | 0.4 s, 1.7 s (cold code) | 0.1 s, 0.4 s |
| 490 x 143 | 0.2 s, 5.4 s | 0.7 s, 9.1 s |
| 10,000 x 32 | 0.1 s, 2.1 s | 0.5 s, 5.4 s |
| 333,333 x 6 | 0.4 s, 6.4 s | 3.0 s, 60 s |

The last is the weak spot: a detection that can join nothing has to look at all 900 taken objects to learn so. Counting the
free objects under each node of the quadtree should cure it, and was not built. The other one is a line of 2,000,000 ever
stronger twins, where the threads all walk the same chain: 3.9 s, and 47 s of CPU.

## How tight to ask

The resolver asks tiles for ranges of ids, built from cells of order 16 (3.2″). A range costs 16 bytes and a search, and an
unwanted anchor 8 bytes, so short gaps are bridged. For the crowded exposure, which matches 320,000 objects:

| gap bridged, in cells | ranges | anchors returned | MB both ways |
| --- | --- | --- | --- |
| 0 | 1,080,914 | 636,015 | 22.4 |
| **4** | 468,151 | 787,291 | 13.8 |
| 16 | 251,077 | 1,039,805 | 12.3 |
| any, within a cell of order 13 | 178,602 | 1,286,856 | 13.2 |

The tightest cover is the worst: it moves more than the field's whole 16 MB of anchors would. The rule's own time is the
same for all four. Four cells take most of the gain in bytes with the fewest extra anchors.
