# python-wide-table

**Found by** an independent test of files. An Astropy table of 1,200 described columns was refused.

**Cause.** Its ECSV header passed the limit of 128 KiB.

**Fix.** Of a table with over 100 columns, only sky coordinates and columns whose names could be a cone's are sent. A narrower one goes whole, so that a refusal lists its columns.

**Test.** `python/tests/test_tables.py`.
