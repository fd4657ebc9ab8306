# listen-stopped-in-an-outage-gives-no-position

**Found by** an independent test of readers. Stopped while it waited for a frozen node, `listen` hung for 10 s and left no position.

**Cause.** Closing a stream reached only an answer that had begun.

**Fix.** Every wait already asks the `NodeWatch` ten times a second, so closing tells that to end them all.

**Test.** `ClientTest`.
