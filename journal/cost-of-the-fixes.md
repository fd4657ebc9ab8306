# What the fixes of 3.1.0 cost in speed

`./skytile bench crowded --scale 0.25 --full 20 --filtered 280` ran on 32 cores of one machine, on 65a689ce and 300a512a in turn, three times each. Every run's check passed.

| release | median wait of each run | worst wait of each run | core-seconds an exposure |
| --- | --- | --- | --- |
| 3.0.0 | 0.65, 0.69, 0.61 s | 0.72, 0.83, 0.80 s | 11.2, 10.5, 10.7 |
| 3.1.0 | 0.68, 0.68, 0.55 s | 0.77, 0.86, 0.82 s | 10.8, 10.8, 10.1 |

The difference is within the spread of the runs. A crowded exposure at full size, a leader's death and the reading of tables have not been compared.
