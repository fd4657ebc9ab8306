# python-stream-ends-cleanly-after-an-error

**Found by** an independent test of readers. A stream that was read again after an error ended as if whole.

**Cause.** An exception finishes a generator.

**Fix.** The next call connects again from the last item handed out, with the same end. Raising again would have made a retry loop endless, so only a stream that was then closed does that. Java's stream ended cleanly after a refusal, and now refuses again.

**Test.** `python/tests/test_guesses.py`, which raises an interrupt at each call in turn, and `ClientTest`.

**Wrong at first.** The position moved inside the generator, so a Ctrl-C between there and the return would have lost one alert. It now moves after the last call.
