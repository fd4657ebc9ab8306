# An export came back with its withdrawn detections as good ones

**Found by** reading the manual, which said that `ingest` and `load files` ignore the column `withdrawn`. Outside tests then found that a HATS export was not read back at all, and had no sky map.

**Cause.** A withdrawal is an order with a place in the survey's history, and an export kept only its effect on rows. The readers of tables know rows alone. A HATS collection also has a table of partitions and a margin that repeats rows, which a search of its folder took for detections.

| way | verdict |
| --- | --- |
| Leave the marked rows out | Their ids would vanish, and later detections could found other objects |
| Withdraw the marked chips after the last exposure | It needs nothing new in the export. But the alerts in between would count what they once left out, the reasons would be lost, and an order that still waits marks no row |
| A list in every Parquet footer | It cannot be separated from the rows, but repeats every reason in every shard |
| **One list beside the tables, and the marks where that is missing** | Chosen. The marks also serve the exports of release 4 |

**Fix.** An export has `withdrawals.json`. `ExportedFiles` turns the given paths into the folders that have each row once, and finds the withdrawals. `DueWithdrawals` gives each before the exposure that first heeded it, in a load and in `ingest`, which pauses there. `SkyMap` counts a HATS catalog's rows while they are sorted.

**Tests.** In `test_exports.py`, both kinds of export load back to the same withdrawals and the same alerts, and the marks alone withdraw the same chips. `check_hats.py` holds the sky map against the rows.
