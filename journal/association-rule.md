# The association rule

## The problem

A rule can fail in two ways. It can **split** one source over several objects, which cuts its history short, or
**merge** neighbours, which puts a false outburst into a light curve. A wider radius trades the first for the second.
Decisions are never revised, so the rule has to be right enough from the start.

## The measurement

Each rule was replayed exposure by exposure, in a plain Python script, over three tables:

- 20,267 real ZTF detections of 1,642 objects, and 31,845 real Rubin detections of 57. The surveys' own ids stand in for
  the truth, though they come from matching too. These are sparse samples, so they show splits and hardly any merges.
- The 2,000 Gaia DR3 stars (ESA/Gaia/DPAC) of a query about the globular cluster NGC 6453, where the median star has a
  neighbour at 1.5 arcsec. Their detections are simulated: 50 visits, each seeing a random 20% of the stars with 0.1 arcsec
  of scatter on each axis, and 1% of those twice.

Each cell is the percent of detections outside their source's main object / in an object that is mostly another source.

| radius, about | one source an object | twins | ZTF | Rubin | cluster |
| --- | --- | --- | --- | --- | --- |
| 1″, running mean | yes | no | 5.14 / 0.01 | 4.68 / 0 | 3.55 / 2.50 |
| 1″, running mean | yes | yes | 5.14 / 0.01 | 0.06 / 0 | 1.26 / 2.71 |
| 1.5″, first detection | no | | 1.29 / 0.01 | 0.38 / 0 | 1.68 / 18.6 |
| 2″, first detection | no | | 0.06 / 0.01 | 0 / 0 | 2.35 / 32.1 |
| 2″, first detection | yes | no | 0.06 / 0.01 | 5.20 / 0 | 8.58 / 16.2 |
| **2″, first detection** | **yes** | **yes** | **0.06 / 0.01** | **0 / 0** | **6.87 / 16.1** |
| 2″, running mean | yes | yes | 0 / 0.01 | 0 / 0 | 5.93 / 15.6 |
| 1″, first detection | yes | yes | 6.85 / 0.01 | 1.35 / 0 | 1.21 / 2.20 |
| 0.5″, first detection | yes | yes | 23.4 / 0.01 | 14.6 / 0 | 0.52 / 0.22 |

The bold row is ours. The Java code makes the same number of objects as the script on all three: 1,646, 57 and 1,750. It
splits 5 of ZTF's 1,642 objects and none of Rubin's.

## What each part buys

- **The radius.** Real scatter has a long tail. The median ZTF detection is 0.27″ from its object's first, but the 99th
  percentile is 1.25″ (Rubin: 0.23″ and 0.89″). At 1″, 212 ZTF objects split.
- **One source an object in each exposure** halves the merges in the cluster, from 32% to 16%. It is not free: splits there
  rise from 2.4% to 6.9%, as a star that lost a contest founds a second object.
- **Twins.** Without them, a source that is reported twice founds a double, and the two then share its detections for ever.
  Six such objects misplace 5.2% of the Rubin table.
- **A fixed anchor** costs 0.06 points on ZTF and about 1 in the cluster against a running mean. In return an id is a
  position, no object changes tile, and matching reads nothing but ids.

## Where it is weak

In the core of a globular cluster, 2″ is too wide: 16% of detections land in a neighbour's object, against 2% at 1″. That
simulation is harsh (every star varies, and its scatter has no tail), but the direction is certain. No one radius suits
both it and ZTF. The default follows the real tables, because most of the sky is sparse and a split hides exactly the slow
outbursts that long histories are for. A survey with better astrometry, or one aimed at clusters, should found its
cluster with a smaller `match-radius-arcsec`.
