# python-wide-stream-never-ends

**Found by** an independent test of clients. With a position past its end, a stream on several connections connected again for ever.

**Cause.** It dropped every mark behind its position as overtaken by another stripe, also the last one.

**Fix.** A mark is overtaken only once the stripes have moved the position, as in Java.

**Test.** `python/tests/test_guesses.py`.
