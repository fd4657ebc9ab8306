# The Python client

## The problem

A follow-up program must neither miss nor repeat an alert when a node dies or the program does. No library can make a
user's action atomic with its own bookkeeping, so the question was how small the doubt can be made, and at what cost.

## The position file

Saving at each exposure's end would repeat up to 400,000 alerts after a crash. A rename and a sync after each alert costs a
disk flush each. The file is instead one short line, overwritten in place after each alert and synced at most once a
second. A crash then repeats one alert, which a primary key absorbs. Its cost is within the noise of the light rows below.

## A cut inside the headers

The first version took a live stream's start from the header `Skytile-From`. A test that cuts connections at random bytes
showed that Python's HTTP client takes headers that stop early for whole ones. The header could be missing, and could as
well have lost its last digits and named a wrong exposure. The start now comes from the first `Progress` record, which
cannot be half read, and an answer that does not parse counts as a cut.

## Speed

One ordinary exposure, 40,000 alerts and 81 MB, replayed twice from three nodes; CPython 3.12 and fastavro 1.12, on 32 cores
that were shared at a load average of about 30. Times for parts include starting the processes.

| how | seconds | alerts a second |
| --- | --- | --- |
| whole | 3.5, 4.0 | 11,000 |
| 4 parts | 1.6, 1.3 | 28,000 |
| 8 parts | 0.99, 0.98 | 41,000 |
| 16 parts | 0.75, 0.76 | 53,000 |
| `history=False` | 0.56, 0.25 | 71,000 to 160,000 |
| the same, with a position file | 0.37, 0.33 | 116,000 |

Nearly all the time goes to making a dictionary of each earlier detection. At that rate a crowded exposure takes one process
about 36 s, which is longer than the cadence, so a reader of everything in the galactic plane needs parts.
