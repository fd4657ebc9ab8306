# light-curve-ids-in-pandas

**Found by** an independent test of files. `pandas.read_parquet` rounded the ids of light curves that had a row for an unmatched cone.

**Cause.** pandas reads whole numbers beside a null as floats, unless the footer has its note.

**Fix.** The footer has that note for each 64-bit column that holds a null. A table without nulls keeps its bytes.

**Test.** `python/tests/test_guesses.py`.
