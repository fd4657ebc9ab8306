# python-batch-recipe-skips-alerts-when-read-again

**Found by** an independent test of [the fix for streams after an exception](python-stream-ends-cleanly-after-an-error.md), which caused it. The manual's loop of batches, run again on the same stream after an outage, saved 234 of 467 alerts.

**Cause.** `list(islice(...))` drops its part of a batch when the stream raises. The stream went on after those alerts, and the next commit passed them.

**Fix.** Without autocommit, a stream that has raised goes on from the last commit.

**Cost.** A program that kept its uncommitted alerts gets them twice, as it would after a crash.

**Test.** `test_alerts_that_an_exception_took_before_their_commit_come_again`.
