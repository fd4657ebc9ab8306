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
