# read-in-parts-drops-an-exclude-iterator

**Found by** an independent test of clients. An `exclude` iterator excluded nothing.

**Cause.** It was read once, and the parts got it spent.

**Fix.** The parts get its bytes.

**Test.** `python/tests/test_guesses.py`.
