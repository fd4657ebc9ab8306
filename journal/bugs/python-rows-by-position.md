# python-rows-by-position

**Found by** an independent test of files. A FITS row's id was taken for its RA.

**Cause.** See [python-watchlist-misread-in-silence](python-watchlist-misread-in-silence.md).

**Fix.** The same.

**Test.** `python/tests/test_guesses.py`.
