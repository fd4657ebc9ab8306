# What the fixes of 3.1.0 cost in speed

`./skytile bench CASE --exposures 3 --warm-ups 1` ran on 32 cores of one machine, on 65a689ce and 7abf7071 in turn, three times each. Each cell has a run's median time to 99% of the alerts, and its worst in brackets, in seconds.

| case | 3.0.0 | 3.1.0 |
| --- | --- | --- |
| `crowded` | 0.84 (0.90); 0.78 (0.80); 0.84 (0.85) | 0.97 (0.97); 0.87 (0.88); 0.86 (0.87) |
| `crowded --scale 0.25 --full 20 --filtered 280` | 0.56 (0.63); 0.59 (0.59); 0.60 (0.62) | 0.60 (0.61); 0.57 (0.66); 0.62 (0.66) |
| `ordinary --kill leader` | 1.23 (1.25); 1.16 (1.17); 0.30 (1.19) | 1.03 (1.19); 1.06 (1.15); 1.17 (1.19) |

The first row is of cedbaaee in place of 7abf7071. Each of its runs is slower than any of 3.0.0, by about 0.03 s between the medians. Its exposures were decided 0.04 to 0.09 s later, and we did not look for the cause. Every run passed its check.

The other two rows show no difference beyond the spread of the runs. The reading of tables has not been compared.
