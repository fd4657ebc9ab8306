# stalled-filter-fetches-every-head-again

**Open.** **Found by** [a second reading](../second-reading-of-tests.md) of a test whose cache had been enlarged.

A filter's stored hits lie in the cache of sheets. Once they have left it, a reader that comes back has every head of those sheets fetched again, to find its own few: 26,400 heads in the test, where release 4 needed 13,200.
Release 4 kept each stalled reader's rows for it, within a bound. The alerts are right, and the heads come from the head log, so no history is walked.

**Untried.** Let such a reader scan the head log's columns, as a replay does.

**Test.** `ManyStreamsTest.soItIsOnceItsHitsHaveLeftTheCache`, which is expected to fail.
