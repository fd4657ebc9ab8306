# split-sexagesimal-read-as-whole

**Found by** a trial with files as other programs write them. `RA (h),m,s,Dec (deg),m,s` gave cones at whole hours and degrees. A decimal `ra` in hours beside a sexagesimal `dec` was read as degrees.

**Cause.** Each cell was read alone.

**Fix.** `SplitPositions` refuses coordinates that are whole in every row, if the columns after them hold numbers below 60 or one is named for minutes. It also refuses a sign in its own column. Beside sexagesimal angles, a decimal `ra` of up to 24 needs its unit. Joining the parts was not built: `-0` loses its sign in most tools. It is part of [stated units](../stated-units.md).

**Tests.** `WatchlistReaderTest`.
