# The outburst score

**Every figure here is on simulated data**, except those marked ZTF or Rubin.

The aim was to find 90% of slow outbursts by the time they are half risen (in magnitudes), while under 1 in
10,000 other objects is ever flagged. **It is missed.** At that false rate the score finds 17% in a seasonal
four-year survey, 62% on the `survey` simulator, and 83% in the kindest case that we tried.

## The problem

The first formula compared the mean of the last 20 days with the older mean, in one band. The demo prints its six
highest scores with their truth, and all six were variables or giants.

## The population

`Source`, `Campaign` and `Population`, in the test tree, draw light curves and keep their 5-sigma differences from
a template, which is one earlier day or the mean of eight. The usual campaign lasts 4 years, with 240-day seasons
and one or two visits, in random bands, on one night in three. Outbursts start at any time, also out of season,
and one that is never detected counts as missed. The others are 27% short-period stars, 20% flare stars, 20%
supernovae, 15% noise, 10% quiet young stars, 4% giants, 3% quasars and 1% dwarf novae. They count only if detected.

```
scripts/mvn -q test-compile
java -cp 'target/classes:target/test-classes:target/lib/*' skytile.alert.OutburstStudy 2 300000
java -cp 'target/classes:target/test-classes:target/lib/*' skytile.alert.SurveyStudy 2 8000 270
```

## Options tried

Each was tuned by random search, on campaigns of mixed length, cadence and depth, with 200,000 other objects. The
figure is the share found in time at 1 in 10,000. It is on the tuning set, rests on 20 false objects, and
differences of 0.02 mean little.

| option | found |
| --- | --- |
| 16 ramps with guessed weights | 0.08 |
| the same, tuned | 0.24 |
| 24 ramps, tuned | 0.27 |
| a neural network of 32 hidden units on those 24 inputs (on held-out objects) | 0.29 |
| 12 ramps, cuts at 15, 40, 90 and 200 days | 0.27 |
| the same without the 200-day cut | 0.27 |
| cuts at 10, 20, 40 and 80 days | 0.26 |
| a ceiling of 1.5 × the past's r.m.s., not its maximum | 0.25 |
| a sparse band borrows twice as much from the others | 0.25 |
| **it borrows half as much** | 0.27 |

The network gained so little that a table of ten ramps was kept, which can be read and checked. Its lead was larger
at 1 in 100 (0.57 against 0.49). We left out colour: it would separate red stars from supernovae here only because
we had made them so.

Wrong guesses:

- We expected giants to be the only hard class. With guessed weights most false flags were quasars, whose random walk
  keeps setting records, and after tuning they were dwarf novae, whose first eruption in the record is one.
- We expected the longest cut to catch the slowest rises. The search gave it a handicap so large that it did nothing.
- The first tuning saw mostly faint stars, and learnt that one or two old detections make a calm past. With bright stars and nightly
  visits, supernovae that followed a spurious detection then won: 0.25 found. Tuning again over a wider range of
  brightness and cadence made that 0.81, and cost about 0.015 in the usual campaign.

## Results

The weights were rounded and the 0.5 point set with seed 1. The figures for `outburst` below are from seed 2, run once afterwards.

The usual campaign, with 15,000 outbursts and about 725,000 others:

| threshold | found in time | found ever | others ever flagged |
| --- | --- | --- | --- |
| 0.7 | 0.08 | 0.20 | 4e-6 |
| **0.5** | 0.15 | 0.34 | 3.6e-5 |
| 0.4 | 0.18 | 0.39 | 1.3e-4 |
| 0.3 | 0.22 | 0.46 | 8.5e-4 |
| 0.2 | 0.31 | 0.70 | 6.5e-3 |
| 0.15 | 0.39 | 0.82 | 1.5e-2 |
| 0.1 | 0.48 | 0.91 | 5.0e-2 |

Shifted assumptions. The first three columns are the share found in time at that false rate.

| | 1e-4 | 1e-3 | 1e-2 | found in time over 0.5 | others over 0.5 |
| --- | --- | --- | --- | --- | --- |
| usual | 0.17 | 0.22 | 0.35 | 0.15 | 3.7e-5 |
| nightly visits | 0.17 | 0.30 | 0.45 | 0.21 | 1.8e-4 |
| weekly visits | 0.07 | 0.12 | 0.22 | 0.05 | 3.6e-5 |
| 1 year | 0.02 | 0.07 | 0.27 | 0.004 | 0 |
| 2 years | 0.09 | 0.15 | 0.30 | 0.06 | 9e-6 |
| 10 years | 0.24 | 0.29 | 0.39 | 0.22 | 3.5e-5 |
| no seasons | 0.32 | 0.39 | 0.56 | 0.26 | 1.2e-5 |
| sources 4 times fainter | 0.04 | 0.06 | 0.12 | 0.04 | 3.5e-5 |
| sources 10 times brighter | 0.37 | 0.49 | 0.61 | 0.38 | 1.3e-4 |
| half the others are giants | 0.14 | 0.18 | 0.23 | 0.15 | 1.9e-4 |
| half are quiet young stars | 0.25 | 0.33 | 0.43 | 0.15 | 0 |
| onset after 2 years | 0.24 | 0.29 | 0.39 | 0.22 | 3.7e-5 |
| the same, nightly, bright, no seasons | 0.83 | 0.89 | 0.94 | 0.83 | 8.0e-5 |
| the `survey` simulator, 810 days | 0.62 | 0.78 | 0.88 | 0.32 | 0 of 430,378 |

Nothing was tuned on the `survey` simulator. It is kinder: it has no seasons, quasars or dwarf novae, most of its
other objects are detected once, and only outbursts that are detected after their half-way point are counted.

## What the long history buys

The same formula, given only the last so many days. It was not tuned again for them, which understates the short ones.

| history | 1e-4 | 1e-3 | 1e-2 |
| --- | --- | --- | --- |
| all | 0.169 | 0.222 | 0.351 |
| 365 days | 0.065 | 0.114 | 0.258 |
| 180 days | 0.013 | 0.029 | 0.143 |
| 30 days | 0.000 | 0.003 | 0.035 |
| `survey`, all | 0.622 | 0.777 | 0.876 |
| `survey`, 30 days | 0.034 | 0.339 | 0.785 |

## Why 90% is out of reach

- In the usual campaign only 76% of outbursts are detected at all between onset and half-way, and 69% on three nights.
  No score can pass the first figure. Without seasons they are 99% and 95%.
- A giant whose template caught it faint climbs just as an outburst does. Only an earlier cycle tells them apart, so
  the first year or two yield little, and the false rate follows the share of giants.
- A history holds no non-detections. A star that lay under the threshold for years looks like one in a field that was
  first visited last month. Upper limits or the template's flux in the upload should help most; we did not try them.

That the network did no better suggests that these inputs are used up. It does not show that no better inputs exist.

## Cost

1.7 to 3.2 ns for each history point, by class, on a shared machine, with the clock's own cost included. The first past
point that is as bright as the new one ends the reading. Twins take their primary's value, because a score for each
would make 3,000 twins read the history 3,000 times.

## The artefact score

AUC of `score` for real sources against artefacts, over all alerts of 100 visits to one `survey` field, with detections
joined by truth. The one change tried was a penalty for lying off the anchor, as subtraction residuals do.

| penalty | AUC | ZTF repeats over 0.5 | Rubin repeats over 0.5 |
| --- | --- | --- | --- |
| none | 0.929 | 99.3% | 99.9% |
| from 0.25 to 0.75 arcsec | 0.965 | 90.6% | 99.0% |
| **from 0.5 to 1 arcsec** | 0.958 | 95.7% | 99.6% |

On a fresh seed and 270 visits the AUC is 0.966. On an object's first detection it is 0.80, because only the flags and the
signal-to-noise ratio are known then.

## On real detections

The last two columns above are real: 18,621 ZTF and 31,788 Rubin alerts that have a history, with no truth. We ran them
through a cluster with the tight penalty, and worked out the other two rows from those alerts. The tight penalty won on the
simulator, but half of the real detections lie over 0.25 arcsec from their anchor, so we took the wider one. None of the
1,703 objects reached an `outburst` of 0.15. In the five-month demo the highest score is a true outburst's and the
next five are giants', all under 0.3.
