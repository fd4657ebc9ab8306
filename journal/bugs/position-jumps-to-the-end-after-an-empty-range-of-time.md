# position-jumps-to-the-end-after-an-empty-range-of-time

**Found by** an independent test of clients. After a cloudy night, a position file skipped all later nights.

**Cause.** An empty range of time started after the last saved exposure, and said so in its first mark.

**Fix.** It starts at the first exposure that is not too early. The fix is in the node, so it serves every client.

**Test.** `python/tests/test_guesses.py`.
