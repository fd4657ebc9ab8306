# python-watchlist-misread-in-silence

**Found by** an independent test of clients. Five forms of a table selected other sky.

**Cause.** Rows without visible names were read by position, and units were dropped.

**Fix.** FITS records, their rows and dicts with Astropy's columns go as ECSV. Named tuples are never read by position: a pattern that guessed whether one had an RA took `glon, glat` for a position. Rows of mixed kinds or units raise.

**Test.** `python/tests/test_guesses.py` and `test_tables.py`.

**Cost.** Named tuples in a user's own words need `map(tuple, rows)`. Those whose fields pandas renamed raise, even if the lost name did not matter.
