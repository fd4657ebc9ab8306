# python-row-without-a-position-shifts-matches

**Found by** an independent test of readers. An empty row was dropped, and later matches named the wrong target.

**Cause.** It was sent as a blank line.

**Fix.** Each row begins with its number, so the node refuses the empty one.

**Test.** `python/tests/test_guesses.py`.
