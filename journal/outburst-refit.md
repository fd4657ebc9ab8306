# Three sums for the outburst score

**Every figure here is on simulated data.**

## The problem

[Recipe 2's first score](recipe-2.md) found 35% of [the census's](outburst-check.md) outbursts by half rise, at 1 in 10,000 others. The aim was 45%. It was one sum of ramps,
so a very calm past could make up for a rise of two nights, and a flare star passed; or a long rise for a smooth past, and a giant did.

## How it was fitted

By gradient descent on each object's best alert, with the highest-scoring others mined again at each round. The set was 400,000 and then 700,000 sources of `Campaign`, in campaigns
of 2 to 6 years with mixed cadence and depth. Ramps were then dropped a few at a time, by what their loss cost on that set. The fitting script was thrown away.

| form | found on the fitted set | on the census, seed 11 |
| --- | --- | --- |
| first set: the score as it was | 0.24 | 0.36 |
| one sum of 62 ramps over 31 inputs, cuts at 40 and 90 days | 0.25 | 0.36 |
| one sum of 20, with a cut at 15 days too, and a run of one night allowed | 0.27 | 0.43 |
| a network with 16 hidden units | 0.33 | 0.47 |
| a network fitted to the census itself, on the same seed | | 0.63 |
| last set: the score as it was | 0.13 | 0.36 |
| the least of two sums of 21 ramps, two starts | 0.24 | 0.41, 0.44 |
| **the least of three sums of 21 ramps**, two starts | 0.25, 0.24 | **0.47**, 0.44 |
| the same with 54 ramps | 0.27, 0.25 | 0.47, 0.47 |
| the least of four sums of 21 ramps, two starts | 0.24, 0.25 | 0.42, 0.45 |

The network is no better on the census, and cannot be written down in a table. Its 0.63 shows how much a fit can learn of one simulator's habits.
The last set differs from `Campaign` as committed in two ways. A tenth of its sources lie at a steady distance from their template, and its flare stars flare on up to 30% of the nights, not 8%.

## What it finds

Seeds 3 to 6 of the census were first run once the weights were fixed: **45.0%** by half rise at 1 in 10,000, where the earlier score finds 35.4% of the same stars.
The aim is met with nothing to spare, and single seeds differ by about 2 points.

- No weight was fitted to the census, but it is not blind. Its flare stars prompted the busier ones above, seeds 1, 2, 11 and 12 chose among some 30 fits, and its
  false alarms were known when 0.5 was placed. A fit of 19 ramps had 0.467 on seed 11 and then 0.430 on seeds 1 and 2.
- On a fresh seed of the usual `Campaign` it gains little: 0.197 against 0.193 at 1 in 10,000, and 0.268 against 0.248 at 1 in 1,000. Above 0.5 it flags 2.9 in 10,000 there, against 0.9.
- A run of one night added 0.3 points, and gave every flare a score above 0. It stays at two.
- The earlier score counted a steady past as calm, and so passed supernovae whose host lies off its template: that is its 0.13 above. A steady past now lifts the score to 0.31 at most.
- The cost is the same: 2.0 to 2.7 ns for each point of a variable's history and 5.6 to 6.6 for an outburst's, against 2.2 to 2.7 and 6.9, in CPU time on a busy machine.
- The least sum alone ranked badly in a young survey, where every past is short: only three of the demo's six likeliest were outbursts. Below 0.5 the shortfalls therefore add up.
  Over 12 seeds of the demo's survey, 69 of the 72 likeliest are then outbursts, against 60 without that and 64 for the earlier score. The census's 45.0% did not move.
- The census stops unless each star is exactly one object, and the [new rule](matching-check.md) split 4 of about 145,000 stars, whose errors went up to 0.1 arcsec. Its positions now scatter by 0.02.

An independent run on a seed that had not been used, `scripts/outburst-census 90417`, sent 28.5 million alerts through three nodes. It found **45.9%** of 6,000 outbursts by half rise, above 0.304,
which flags 12 of 123,269 others. Above 0.5 it found 42.6% and flagged 5. It is the only new seed that was run, and its margin is less than the spread between seeds.

Upper limits are not used. They would tell a star that was too faint to see from one that was not looked at, which should help most with the 3% that were never detected before.

## By threshold

On seeds 3 to 6 of the census:

| `outburst` above | found by half rise | by the peak | ever | others flagged, in 10,000 |
| --- | --- | --- | --- | --- |
| (any alert) | 72% | 85% | 100% | 10,000 |
| 0.1 | 56% | 77% | 98% | 351 |
| 0.15 | 52% | 74% | 96% | 47 |
| 0.2 | 49% | 72% | 94% | 7.6 |
| 0.306 | 45% | 70% | 92% | 1 |
| **0.5** | **42%** | **67%** | **90%** | **0.3** |
| 0.7 | 38% | 63% | 85% | 0.04 |
| recipe 1, above 0.5, on seeds 1 and 2 | 25% | 50% | 71% | 1.1 |
