# What the fixes cost in speed

## Release 3.1

`./skytile bench CASE --exposures 3 --warm-ups 1` ran on 32 cores of one machine, on 65a689ce and 7abf7071 in turn, three times each. Each cell has a run's median time to 99% of the alerts, and its worst in brackets, in seconds.

| case | 3.0.0 | 3.1.0 |
| --- | --- | --- |
| `crowded` | 0.84 (0.90); 0.78 (0.80); 0.84 (0.85) | 0.97 (0.97); 0.87 (0.88); 0.86 (0.87) |
| `crowded --scale 0.25 --full 20 --filtered 280` | 0.56 (0.63); 0.59 (0.59); 0.60 (0.62) | 0.60 (0.61); 0.57 (0.66); 0.62 (0.66) |
| `ordinary --kill leader` | 1.23 (1.25); 1.16 (1.17); 0.30 (1.19) | 1.03 (1.19); 1.06 (1.15); 1.17 (1.19) |

The first row is of cedbaaee in place of 7abf7071. Each of its runs is slower than any of 3.0.0, by about 0.03 s between the medians. Its exposures were decided 0.04 to 0.09 s later, and we did not look for the cause. Every run passed its check.

The other two rows show no difference beyond the spread of the runs. The reading of tables has not been compared.

## Release 4's fixes and seams

446b9253 and 640b5ae0 ran in turn on a quiet machine of 32 cores, three times each. The first two rows are `bench crowded --exposures 3 --warm-ups 1`. The others are 8 million detections in exposures of 400,000,
sent as fast as three nodes of eight cores take them, and read in twelve parts; those alerts were counted and not verified.

| figure | 3.1.0 | with the fixes |
| --- | --- | --- |
| the median wait, in seconds | 0.98; 0.88; 0.83 | 0.93; 0.95; 0.89 |
| the median core-seconds of an exposure | 7.6; 6.6; 6.7 | 7.7; 7.8; 8.0 |
| published, in millions a second | 1.39; 1.55; 1.46 | 1.40; 1.44; 1.56 |
| delivered, in millions a second | 0.49; 0.49; 0.50 | 0.46; 0.47; 0.48 |
| core-µs for each delivered alert | 42.4; 41.1; 40.8 | 43.3; 42.2; 41.1 |

Publishing is unchanged. Delivery is about 4% slower in every run, and the crowded exposure takes about 15% more processor time in two pairs of three. We have not profiled that. The suspects are recipe 3's search for twins
and the reader's provision for [a survey's own columns](one-kind-of-row.md), which both lie in the code that running states at the owners are to replace.

## Release 4.1

0d0db00b and a late build of 4.1 ran in turn on a quiet machine of 32 cores, three times each. Cells are as in the first table, but the steady load's brackets hold the 99th percentile. We tuned nothing.

| case | 4.0.0 | 4.1 | its commit |
| --- | --- | --- | --- |
| the README's steady load | 0.70 (2.00); 0.66 (0.95); 0.60 (0.71) | 0.62 (0.93); 0.60 (0.70); 0.58 (0.70) | eb026872 |
| the same, earlier | 0.60 (0.78); 0.59 (0.69); 0.62 (0.76) | 0.59 (0.68); 0.58 (0.69); 0.62 (1.10) | 92329bf4 |
| `bench crowded --announce 4` | 0.72 (0.76); 0.71 (0.79); 0.74 (0.76) | 0.84 (0.86); 0.79 (0.85); 0.74 (0.82) | eb026872 |
| `bench crowded --kill leader --exposures 3` | 1.80 (2.06); 1.94 (2.02); 1.78 (1.83) | 1.85 (2.06); 1.96 (2.12); 1.92 (2.14) | 0534ff56 |

The steady load shows no cost. Its readers only counted, and every run of `bench` passed its check.
A crowded exposure waits about 0.06 s longer between the medians, and its nodes take 5.8 to 6.3 core-seconds for 5.3 to 5.6. The host also held 4.1's runs up more.
With the leader's death it waits about 0.1 s longer, which is within the spread. We did not look for a cause.
