# python-units-dropped

**Found by** an independent test of files. A radius in arcmin was taken for arcsec.

**Cause.** See [python-watchlist-misread-in-silence](python-watchlist-misread-in-silence.md).

**Fix.** The same.

**Test.** `python/tests/test_guesses.py`.
