# Matching by the odds

## The problem

[The first rule](association-rule.md) took the nearest free anchor within 2 arcsec. In a globular cluster a sixth of the detections went to a
neighbour's object, and one exposure that was 1.9 arcsec off split 114 of 400 histories for good. No one radius suited both a cluster
and ZTF's long tail. [The new rule](../docs/reference/association.md) measures each chip's scatter and offset, and weighs each object against a new source.

[A later check](matching-check.md) changed five details of it. The figures below are from before that.

## Departures from the model that it began as

- **Every length is in units of half the match radius.** The model had arcseconds, and no meaning for another radius.
- **A detection has at most its 8 nearest anchors as candidates.** All pairs in a pile-up would be billions.
- **A chip's shift is a vector in the sky's own frame.** East and north turn within a chip that holds a pole.
- **A full place founds no more objects**, and in a pile-up all within half a unit are twins. See below.

## Pile-ups

Failed astrometry can put 2,000,000 rows in a few arcminutes, and ingest accepts that. The odds are low there, so nearly every detection
founded an object at every visit: 10,000 cells of 32 rows gave 2.1 million objects in 12 visits, and 333,333 cells of 6 did not finish
in 2 GiB and three minutes. The first rule had saturated by itself.

| option | verdict |
| --- | --- |
| the first rule wherever a cell is crowded | not built: growth is as bad just below any threshold, and it keeps two rules |
| a leftover joins if it has 8 candidates at all | not built: 8 within 3 arcsec is ordinary in a cluster's core, so it would merge real stars |
| **a leftover joins if 8 anchors lie within the radius** | that is 0.64 objects for each square arcsec, beyond what an image resolves |
| **and founders of a pile-up are half a unit apart** | the first visit alone founded an object for most rows |

`AssociationBenchmark piles`: the worst of 12 visits, with 8 threads of a busy shared machine and a heap of 1,500 MiB.

| cells × rows | radius 2: worst visit, its CPU, objects | radius 10 |
| --- | --- | --- |
| 1 × 3,162 | 0.5 s, 1.3 s, 34 | 0.1 s, 0.4 s, 3 |
| 490 × 143 | 0.5 s, 3.6 s, 1,460 | 2.0 s, 12 s, 55 |
| 10,000 × 32 | 0.4 s, 1.6 s, 18,154 | 1.7 s, 12 s, 756 |
| 333,333 × 6 | 3.7 s, 11 s, 445,989 | 4.4 s, 25 s, 23,069 |

The last row first took 15 s, because calibration ran a chip to a thread, in the order of rows. It now runs in sky order on all cores.

## Errors, against the first rule

Both rules were replayed over the same rows. A detection is *split* if it is outside its source's main object, and *merged* if its object is mostly another
source's. The figures are percent, split + merged.

| case | detections | first rule | this rule | ratio |
| --- | --- | --- | --- | --- |
| ZTF, real | 20,267 | 0.059 + 0.010 | 0 + 0.010 | 0.14 |
| Rubin, real | 31,845 | 0 | 0 | |
| Gaia's stars of NGC 6453, 50 simulated visits | 20,086 | 6.6 + 16.0 | 0.80 + 0.98 | 0.08 |
| `simulate`, on the plane, 20 visits | 7,403,509 | 0.21 + 2.62 | 0.14 + 1.05 | 0.42 |
| its clusters: tiles of over 5 times the median count | 467,464 | 1.75 + 9.72 | 0.91 + 1.61 | 0.22 |
| `simulate`, off the plane | 751,048 | 0.014 + 0.328 | 0.030 + 0.321 | 1.03 |
| the same, with every fifth visit 1 to 2 arcsec off, the first too | 751,048 | 3.34 + 0.47 | 0.03 + 0.34 | 0.10 |

The real tables' truth is the surveys' own ids. On `simulate`, each detection of an asteroid is a source of its own, and subtraction residuals are matched but not counted.
Off the plane the rule is no better, and splits twice as many. A rule like Rubin's, stars that move and close pairs were not measured here.

## Backlogs and loads

Counts and sums are whole numbers, so a batch adds each decision to what the tiles proposed and gets what one exposure at a time would. The made-up star grid
now needs a radius of at most 3 arcsec, since each node makes its share alone and no star may be another's candidate.
