# python-stream-ends-cleanly-after-an-error

**Found by** an independent test of readers. A stream that was read again after an error ended as if whole.

**Cause.** An exception finishes a generator.

**Fix.** The next call connects again from the last item handed out. Raising again would have made a retry loop endless.

**Test.** `python/tests/test_guesses.py`.
