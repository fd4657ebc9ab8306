# proxys-retry-after-date-stops-the-watcher

**Found by** an independent test of clients behind a proxy. A 429 whose `Retry-After` was a date ended `ingest` and the watcher with a stack trace.

**Cause.** `Outcome.of` read the header as an integer, and threw on anything else. A huge integer overflowed later. No other client reads that header.

**Fix.** Whatever is not a plain number of seconds counts as one second.

**What lost.** Waiting until the date would trust the proxy's clock, and one that is ahead could use up all of `--patience`.

**Cost.** Such a proxy is asked each second until it lets the upload through.

**Test.** `ClientTest.aProxysRetryAfterInAnyFormIsWaitedOut`.
