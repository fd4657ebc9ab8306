# read-in-parts-ends-short-on-a-mirror

**Found by** an independent test of mirrors. `read_in_parts(follow=False)` ended short, with no error.

**Cause.** It took its end from the status, and a mirror's describes only the mirror.

**Fix.** It takes the end from an empty stream with `follow=False`, for which a mirror catches up or answers 503. `outburst_hunt.py` had the same mistake.

**Test.** `python/tests/test_guesses.py`.
