# position-jumps-to-the-end-after-an-empty-range-of-time

**Found by** an independent test of clients. After a cloudy night, or a second run of a finished night, a position file skipped all later nights.

**Cause.** An empty range of time started after the last saved exposure, and said so in its first mark.

**Fix.** It starts at the first exposure that is not too early. The fix is in the node, so it serves every client.

**Test.** `python/tests/test_guesses.py`, and `test_resuming.py`, which takes both clients through seeded ranges, cuts and kills.

**What it left.** [An exposure that was saved out of order](position-passes-an-exposure-saved-out-of-order.md).
