# Evaluating filters

## The problem

280 subscribers each test all 400,000 alerts of a crowded exposure: 112 million decisions. To stay under one core-second,
a decision may take 9 ns. Filters also come from anyone, so their cost has to be bounded before they run.

Times are from `FilterBenchmark`, in the tests: one thread, batches of 1,000, warm, on a shared machine where runs differed by
up to half.

## Conditions

A condition is compiled to passes over columns, each giving two bit sets, true and false. That is SQL's three-valued logic at
64 rows a word. `snr`, `mag`, `galLat` and positions are computed once for a batch, whoever asks. 280 conditions of up to three
comparisons take 0.56 to 0.75 s, and about 1 s when every core is busy.

A comparison costs 1.4 ns a row. I blamed mispredicted branches, but a comparison that is always false costs the same. A
special loop for a constant right side gained about 10% on the mix, within the noise, and was dropped.

JSqlParser does the parsing, but it knows too much SQL. Probing it showed that it takes `// 2` for a comment and drops it,
accepts `a(+)` and `abs(DISTINCT a)` as an ordinary column and call, and reads `flags & 4 + 1` as `(flags & 4) + 1`. Any of
those would have been a silently wrong filter. So its tokens are screened against our few words first, and mixed bit operators
need parentheses. Of 40,000 texts made of repeated, nested fragments, the slowest then took 57 ms.

The test against a plain evaluator found one real trap: `flags & 4 = TRUE` compared 4 with 1, and so never passed. A mask that
meets a condition is now a condition. I also ran 9,793 random accepted texts through SQLite. 59 differed: 16 by that choice, and
the other 43 all had a left shift, which is null here when it overflows or is out of range.

## Watchlists

A cone is a ball in space, so a tree of balls takes any radius with no care for poles or edges. The batch gets a tree too, shared
by all subscribers, and the two are descended together. `cone()` is a watchlist of one.

| 280 watchlists of 4,000 positions, every one of them detected | seconds |
| --- | --- |
| leaves in HEALPix order, parents merged pairwise (commit c1417ed) | 3.8 to 4.5 |
| boxes halved along their longest side (commit fc47767) | 2.0 to 2.1 |
| **the same, splitting the watchlist until it is 4 times finer than the batch** | **1.5 to 1.9** |
| 16 or 64 times finer | 1.6 to 2.4, and 1.4 to 3 times slower on a million in the field or in a ring |
| testing the halving plane before the ball | no gain beyond the noise |

My wrong guess was that HEALPix order is local enough. A run of it jumps, and a ball about the jump covers mostly nothing.

This case misses the budget, at about 1.4 µs for each of its 1.1 million hits. The cost follows the positions near the batch, not
the list's length: a million positions over the whole sky take 0.1 s, which is the price of the batches' own trees, and a million
inside the field 0.26 s. The cases meant to hurt, a million cones of 1° in one place or in a ring about the field, take 0.1 and
0.4 s, because a node is split by how far apart its centres are and not by its radius.

## Regions

A MOC is a sorted list of id ranges, and a batch is nearly in id order, so one search answers a long run of rows. 280 regions of 3,000
cells take 0.16 to 0.25 s.
