# Last limits beside a deep field

All figures are on simulated data, from three cores of a shared machine with a load of 20 to 90. Equal runs differ by a third.

## The problem

[The first search](upper-limits.md) walked back through every visit whose ball held the object. An object beside a deep field lies in all its balls and on none of its chips. With 6,000 visits, an ordinary exposure next door
took 47 to 99 s. A light curve with its limits opened a page for each visit.

20,000 visits of 196 chips are 270 MB, and the cache has 32 MB at `memory-mib=1024`. So the chips cannot stay in memory, and what stays must prove that thousands of visits all missed a point.

## What we weighed

These were argued through and not built.

| option | why not |
| --- | --- |
| The old gap: a ball about an object that a block had missed | Objects are an arcminute apart and a gap between chips is 24 arcsec wide, so a ball seldom serves a second object |
| For each cell, the chips that touch it | The cells on the rim, and all cells of a field that never moves, still list every visit |
| A raster of what was ever covered | An object within one pixel of an edge falls back to all visits, at 0.3 s each |
| An envelope for each chip number | Small and quick, but a camera that turns covers the hole of its own dead chip |
| One template of the camera, and a rotation for each visit | 1.5 MB, but still a test for each object and visit, and it rests on the chips being rigid |

## The choice

For a block of visits, keep **the sky that none covered**, as convex polygons. On a cube's face a chip's edge is a straight line, so that is plain clipping. The middle of a dithered field has no gap after a few visits, and then
costs nothing. Blocks have 64, 1,024 or 16,384 visits, and a larger one is the intersection of its parts. Every rounding errs towards a smaller gap, and only the exact test of a chip ever gives a limit. So no byte can change.

One thread, for 40,000 new objects in a field of 2,500 or 5,000 visits whose pointings jitter by 3.6 arcsec and turn by up to 7 arcmin:

| polygons | search | coverages read |
| --- | --- | --- |
| disjoint pieces, the 16 largest in a cell (no turning, 20,000 visits) | stopped after 9 minutes | |
| overlapping pieces, none within another, the 16 largest | 17 to 21 s | 50,000 to 75,000 |
| **the same, with a tolerance that doubles until a cell has 12** | **0.11 to 0.24 s** | 4,500 to 5,100 |

The first guess was that dropping small pieces is harmless. But disjoint pieces are cut through the middle of a gap, so what is dropped has been uncovered for ever, and its objects walk through everything. Overlapping pieces differ only near
the edges, where some visit soon covers the object. A fixed tolerance would lose the strip between two chips that are slightly out of line, so a cell gets one only when it overflows.

Sines by a series about the square's centre, with a tighter test of which chips are near, cut the making of gaps from 1.1-1.3 s to 0.75 s for 5,000 visits. With jitter it takes 3 s.
That is too long for the live path: when an exposure came before the gaps were made, three nodes on three cores took 5 and 20 s. So they are made at the pointing, and before a node says that it is ready.

A wrong guess: we let an old visit be tested 24 times from its raw bytes before it got a map. A star that is detected whenever it lies on a chip then caused 122,000 reads where 1,000 did before. A test that opens a page now counts as half a map, and it is 3,500.

## The result

One node, 40,000 detections, 20,000 visits, no pointings. Seconds from the acknowledgment until a subscriber has all: the first exposure, and the median of the next five.

| case | far away | in the field | next door | a light curve with its limits |
| --- | --- | --- | --- | --- |
| dithered | 0.18; 0.15 | 0.25; 0.15 | 0.23; 0.16 | 0.14 to 0.28 |
| not dithered, `memory-mib=1024` | 0.17; 0.13 | 0.25; 0.15 | 0.19; 0.14 | 0.20 to 0.26 |
| dithered, `memory-mib=1024` | 0.21; 0.14 | 0.17; 0.14 | 0.20; 0.16 | 0.19 to 0.30 |
| the same, before the rehearsal | 0.23; 0.16 | 0.18; 0.15 | 0.39; 0.19 | 0.24 to 0.38 |

The rehearsal searches a grid of points when the gaps are made, which also makes the maps of the newest visits.

`LimitsBenchmark`, in nanoseconds an alert with 1,000 visits, against the first search in the same minute:

| object | before | now |
| --- | --- | --- |
| new | 81 | 61 |
| seen in half of the visits | 137 | 72 |
| seen at every visit | 539 | 357 |
| new, and half of them never covered | 7,143 | 674 |
| seen whenever it was on a chip | 49,000 | 45,000 |

So an ordinary exposure's limits cost 3 ms of one core. The last row is an object that must be tested against each visit that did not detect it. We guessed that its own history costs about as much.

## Steady stars

That guess was wrong beside a deep field. There the history is short and the walk is not. An independent check put one visit to the next field after every 99 deep ones, and 2,000 stars that each of those 202 visits detected.
No block had such a star in its gaps, since its own field's chips held it. So each was tested against 20,000 visits whose maps did not fit the cache. The exposure had not come after 200 s, at `memory-mib=1024` on five shared cores.

| option | outcome |
| --- | --- |
| Gaps for each block and set of visits to leave out | Not built: they cannot be made at the pointing, which knows no star's history |
| A list of visits for each cell of half a degree, walked side by side | It cured the stall. But a cell's border cut one field in two, so a star that was seen at every visit could no longer be passed by comparing ids: 17,400 ns an alert for 420 |
| **A list for each field: the visits within 0.6 degrees of its first** | 1.4 s for the first such exposure after a start. The star that is seen at every visit takes 920 ns, and the other rows 0.9 to 1.2 times as long as before, in one run each on a busy machine |

A star within a dithered deep field is missed whenever it falls between chips, and no gap can show that. So a long search now leaves the range of visits that it found to be no limits, and the star's next alert passes that range.
In a test with 3,000 visits, that is under 20 coverages read for over 400. **Its first alert after a start is still a miss**, at one read for each visit that did not detect it.

## Light curves

A look-up keeps a page open, rejects chips by their boxes in ra and dec, and takes steps of 1,024 visits on several threads. It is still one read for each visit, at 20 µs. A stored index by cell would cut that, at the price of a second copy
of the coverage. Many light curves share each read among the objects of a page.

## A large cone

Each page of a cone asked every shard for a whole page of ids, so it listed nearly all that was left of the cone. A step now covers only as many tiles as seem to hold it. With that and pages of 10,000, Python took 3.5 to 3.7 s for 795,000
objects, where 888,000 had taken 21 s. Parsing JSON was 1.7 µs an object and Avro is 0.8, so Avro pages made it 1.9 to 2.3 s.
On a busier machine 877,000 took 2.5 to 2.9 s. The first cone after a start takes 0.5 to 0.6 s more.
