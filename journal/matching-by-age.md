# Matching in year ten

## The problem

[Recipe 2's odds](matching-by-odds.md) were checked over 60 visits. A fifth of each visit is junk that never comes again, and each piece founds an object.
After 1,000 visits these *one-offs* lie at 0.06 to a square arcsec in an ordinary field, and at 0.6 in a crowded one. The old odds let a one-off take whatever fell within about 1.2 arcsec.
So 16% to 37% of new transients began with another source's history, and 58% to 86% in a crowd. A filter on `nHistory = 0` misses them, and no decision is ever revised.

The aims, in percent of visits 900 to 1,000, ordinary and crowded: 8 and 22 for false histories, 1 and 3.5 for transients' detections that are split off, 3 and 15 for those of
sources seen 2 to 5 times, and 0.1 and 0.2 for variables that are split, or merged. No older population was to get worse by over a tenth.

## The idea

A star that was seen `n` times in `T` visits returns at a rate of `n / T`. New sources come at the density of one-offs over `T`. So the odds are `n × fit / ρ`, where `ρ` is that density,
and `T` cancels. Recipe 2 had a constant in place of `ρ`, which happens to be right at about 30 visits. [Recipe 4](../docs/reference/association.md) keeps the old odds as a ceiling, and measures `ρ`.

- **The density comes from the candidates,** which every detection has anyway. Each chip's sums are whole numbers that travel with the calibration, so tiles play no part, and there is no further call.
- **Age is a rank, and not a time.** An object is as fresh as the share of one-offs that are older. That needs no unit, so fifty visits a night and one a week are alike.
- **So the index needs only the last exposure's id, and every stored index has it,** as the last detection id of each piece. No format changed, nothing is migrated, and no further byte is read.
  A thin index of one-offs would need each one's id, offsets and exposure.

## The figures

`scripts/run-class skytile.matching.AgedCheck --seed 11`. All is simulated, and the scenes were written by the rule's author. The constants were chosen on seeds 1 to 5 and 9.
Each cell is recipe 3, then recipe 4. A scene has 600 late supernovae, so a share of 7 is known to about ±1, and merged variables are about ten pairs of stars.

| scene | false history | supernovae split | rare split | variables split | variables merged | movers split | wide stars split |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ordinary` | 15.8, 4.5 | 0.11, 0.08 | 0.0, 0.3 | 0.002, 0.000 | 0.002, 0.005 | 2.0, 2.1 | 34.2, 24.7 |
| `ordinary-even` | 36.5, 7.5 | 0.09, 0.13 | 0.1, 0.4 | 0.001, 0.005 | 0.010, 0.020 | 1.6, 1.6 | 3.9, 2.6 |
| `ordinary-poor` | 27.7, 7.2 | 0.27, 0.23 | 0.4, 1.1 | 0.012, 0.015 | 0.006, 0.009 | 2.5, 2.9 | 7.0, 5.3 |
| `ordinary-bright` | 11.1, 5.7 | 0.16, 0.28 | 0.1, 2.1 | 0.000, 0.000 | 0.002, 0.000 | 1.9, 2.0 | 59.2, 53.3 |
| `ordinary-blurred` | 39.5, 10.9 | 0.36, 0.16 | 0.6, 1.3 | 0.020, 0.018 | 0.024, 0.023 | 2.3, 4.0 | 1.2, 0.0 |
| `ordinary-bright-junk` | 25.2, 7.5 | 0.05, 0.13 | 0.1, 1.6 | 0.000, 0.000 | 0.006, 0.000 | 2.6, 3.2 | 58.2, 63.0 |
| `ordinary-junk` | 27.9, 4.5 | 0.07, 0.13 | 0.1, 0.8 | 0.004, 0.005 | 0.004, 0.004 | 3.2, 2.8 | 24.7, 39.4 |
| `ordinary-off` | 15.6, 4.7 | 0.17, 0.12 | 0.1, 0.5 | 0.002, 0.039 | 0.002, 0.011 | 5.5, 2.9 | 33.5, 23.7 |
| `crowded` | 57.8, 13.6 | 0.75, 0.47 | 1.8, 3.8 | 0.033, 0.034 | 0.078, 0.056 | 25.0, 39.9 | 55.6, 68.3 |
| `crowded-even` | 85.7, 16.6 | 1.96, 0.83 | 3.3, 7.0 | 0.058, 0.074 | 0.186, 0.178 | 4.8, 39.9 | 17.1, 11.5 |
| `crowded-poor` | 78.0, 16.6 | 1.93, 1.52 | 2.7, 10.0 | 0.084, 0.132 | 0.172, 0.144 | 9.1, 39.1 | 21.0, 28.0 |
| `crowded-bright` | 49.6, 15.1 | 1.19, 1.14 | 2.2, 8.9 | 0.005, 0.012 | 0.084, 0.026 | 33.6, 38.8 | 69.8, 76.3 |
| `crowded-blurred` | 89.2, 27.2 | 3.41, 2.24 | 5.1, 12.8 | 0.217, 0.249 | 0.413, 0.538 | 5.8, 34.0 | 4.1, 3.2 |
| `crowded-bright-junk` | 94.2, 30.2 | 0.82, 0.94 | 2.4, 8.0 | 0.000, 0.018 | 0.061, 0.027 | 47.3, 84.0 | 68.8, 78.7 |
| `crowded-junk` | 87.2, 20.7 | 1.51, 0.69 | 1.9, 6.1 | 0.039, 0.029 | 0.106, 0.039 | 41.8, 65.2 | 55.1, 73.3 |
| `crowded-off` | 61.3, 14.1 | 2.63, 0.74 | 4.6, 4.1 | 0.252, 0.132 | 0.272, 0.078 | 17.8, 44.5 | 53.4, 68.9 |

`even` has errors of 0.1 arcsec at any strength, and `poor` worse seeing and 3% of outliers. `blurred` has a floor of 0.12 arcsec. In `bright` the variables are four times stronger than the rest.
`junk` has three times the junk, and in `off` one visit in twenty is 1 arcsec off.

- The aims are met in 13 of the 16 scenes. **`blurred` misses** false histories in both fields, and the variables' aims in a crowd. So does three times the junk among bright stars in a crowd, for false histories.
- **Merged variables in a crowd are at their aim, and not safely under it.** Over three other seeds, `crowded` gave 0.08 to 0.16, and `crowded-poor` 0.27 to 0.30, as recipe 3 does. They are stars within about 0.3 arcsec of each other.
- **Movers in an old crowd are worse.** The 8 nearest anchors there end at 2 arcsec, so a star that has drifted further is no candidate of its own detections. Recipe 3 had fewer objects, since it merged the junk.

On seed 11, the errors of `MatchingCheck` are these multiples of recipe 3's: clusters 0.54 to 0.80, the plane 0.65, an ordinary field 0.80, poor astrometry 0.74 to 0.93, visits and chips that are off 0.36 to 0.99,
movers 0.69 to 0.98, and close pairs 0.78 and 0.82. The real ZTF and Rubin tables have the same errors as before, and their scatter in a full field gives 0.87 and 0.82. Over five more seeds, before the last two small changes, the worst was 1.03.

`newcomers.py`, a scene by another hand, ran through a real node. My copy has a tenth of the area at the same densities, 500 transients, and one node.
It gave 7.8% of false histories in the ordinary field and 11% in the crowd, where the full scene had given 27% to 34% and about 85% on 4.1.0. Of the transients' detections, 0.1% and 0.2% were split off.

## What each term gains, and what lost

These were single runs on seed 1, each with the other constants as they then stood.

| term | without it | with it |
| --- | --- | --- |
| the 10 in `10 ρ / (1 + ρ)` | My first guess was 1. But the fitted `s²` is twice the true variance, and `crowded-even` kept 58% of false histories | 4 gave 24% with 5% of rare sources split, and 8 gave 12% with 17%. The fraction is stricter in an ordinary field, which has room |
| `reach` | movers had 2 to 3.4 times recipe 3's errors, and wide stars were split at 59% for 24%. The earlier model had failed here too | both are about as good as under recipe 3, or better, in an ordinary field. Weighing every star by `n²` did as much, but gave 25% of false histories in a crowd for 15% |
| freshness, 0.15 | at 0.05, 2.3% of supernovae's detections were split in `crowded-poor`, for 1.5% at 0.25 | 0.5 costs 2.5 more points of false histories than 0.25 |
| the floor of `18 s²` | with blurred positions no old one-off could be joined at all, and 29% of rare sources' detections were split | 13%, at the price of false histories. We prefer the whole history |
| grades of strength | it was no worse where most sources are weak. But among bright stars, 18% of rare sources' detections were split | 9% |
| the nearest by `r² / n` | junk is the nearest thing to most detections of a visit that is off | `off-visits-plane` 0.66 for 0.76 |
| the doubt in the place ahead | `movers-plane` 1.11 | 0.03 gave 0.81, but `off-first` 1.19, whose centroids are all far from their anchors. So it is 0.01 |
| a twin's count held to 5 | a star that is often seen swallowed any neighbour within 0.5 arcsec, and 0.17% of variables were merged | 0.08%, and 0.03 points more are split |
| a full place at half the radius | ten years of junk fill the old radius in a crowd | The first form kept the old radius only in a pile-up, and failed the test of how objects grow in a throng |

- **A narrower scatter for all** (0.4 to 0.6 of it) parted close pairs far better, down to 0.37 of the errors. But real ZTF errors have long tails, and got 1.2 to 1.7 times worse. Only the weak grades are narrowed now.
- **Fitting the tail** by the 90th percentile was meant to serve both. Close pairs are themselves the tail, so it gained nothing there. Among bright stars it fitted chance pairs, and split half of the rare sources.
- **Ranking claims by count alone,** with the new odds only as a threshold, cut merged variables by a quarter or more. It split more supernovae, movers and wide stars, so it lost.
- **Not built: each object's own scatter.** It is what stars that scatter widely need. But the index lacks a sum of squares, so every stored run would have to be rewritten first.
- **Not built: candidates that favour established objects,** which would keep far movers. A field is thinned to the nearest anchors before the exposures under way are added, so candidates must not depend on counts.
- **Not built: naming the object that a founder nearly joined.** It would be a new column in decisions, shards, backups and the feed. A founder's `matchConfidence` is below 1 when there was one.

## The plumbing

- A border row's odds now depend on candidates that its piece may lack. So it is linked to every object for which its odds are above 0, where it was 1.
- Rows are matched while they are being saved, when their recipe is still a guess. The guess is checked once they are saved, since a receipt may name an earlier one.
- To read as of an exposure inside a run, I first added up only the pieces that end by then. The model test showed that only an object's total has a meaning. So later rows are still taken off, and the same pieces give the last exposure.
- A member of 4.1 sends no last exposures. An announced field is therefore loaded again when the recipe rises, and an owner stamps what a coordinator sends it.

The rule alone takes 12% to 15% more processor time on one core of a busy machine: 1.22 µs a row for 1.06 in a young field, 2.4 for 2.2 in an old one, and 8.5 for 7.5 in an old crowd.
That misses the aim of a tenth for the rule, and is about 1% to 9% of the 12 core-µs that a delivered row costs. Old fields also have more objects now, since less junk is merged. Neither was timed in a cluster.

## `riseRate` and `outburst`

`riseRate` no longer falls back on another band. `simulate` changes its band every night, so the manual's trigger then passed nothing at all. These are the choices, on the manual's survey:

| the trigger | purity | completeness |
| --- | --- | --- |
| `riseRate > 0` on the second night, under recipe 3 | 96% | 60% |
| **`flux > 0 AND coalesce(riseRate, 1) > 0`** | 93% | 71% |
| brighter than the previous flux in any band, which is the old mistake again | 95% | 60% |
| `riseRate > 0` on any night of the first 15 or 25 days, which is late | 97% or 95% | 38% or 63% |

After ten years a variable's history holds 0.40 pieces of junk in an ordinary field and 1.1 in a crowd, where recipe 3 left 0.45 and 2.5. `scripts/run-class skytile.alert.OutburstInJunk 0.4 1.1 2.5` adds that much to 4,000 curves.
I expected junk to hide slow rises, but it hides only 0.1%, 0.3% and 0.9% of them. It does the opposite harm: it gives a source a calm past. Of supernovae, 0.9%, 3% and 6% then pass 0.5, and none does without junk.
That overstates recipe 4, under which far fewer supernovae than stars have junk in their past. The formula is unchanged.
