# python-watchlist-misread-in-silence

**Found by** an independent test of clients. Five forms of a table selected other sky.

**Cause.** Rows without visible names were read by position, and units were dropped.

**Fix.** FITS records, their rows and dicts with units go as ECSV. Named tuples whose fields were renamed raise, even if the lost name did not matter.

**Test.** `python/tests/test_guesses.py`.
