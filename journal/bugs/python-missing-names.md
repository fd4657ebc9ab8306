# python-missing-names

**Found by** an independent test of files. A masked name came back as `--`.

**Cause.** A cell was written as its `str()`.

**Fix.** The missing values of NumPy, Astropy, pandas and pyarrow, and NaN, are empty cells.

**Test.** `python/tests/test_tables.py`.
