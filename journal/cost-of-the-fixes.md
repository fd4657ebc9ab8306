# What the fixes of 3.1.0 cost in speed

`./skytile bench CASE --exposures 3 --warm-ups 1` ran on 32 cores of one machine, on 65a689ce and 7abf7071 in turn, three times each. Each cell has a run's median time to 99% of the alerts, and its worst in brackets, in seconds.

| case | 3.0.0 | 3.1.0 |
| --- | --- | --- |
| `crowded` | none; 0.91 (0.98); 0.79 (0.89) | 0.93 (1.00); none; none |
| `crowded --scale 0.25 --full 20 --filtered 280` | 0.56 (0.63); 0.59 (0.59); 0.60 (0.62) | 0.60 (0.61); 0.57 (0.66); 0.62 (0.66) |
| `ordinary --kill leader` | 1.23 (1.25); 1.16 (1.17); 0.30 (1.19) | 1.03 (1.19); 1.06 (1.15); 1.17 (1.19) |

Where it says none, our own limit of 100 s ended the run during or just after its check of the alerts, before the figure was printed. So the first row has one run of 3.1.0, and settles nothing. Every run that ended passed its check.

The other two rows show no difference beyond the spread of the runs. The reading of tables has not been compared.
