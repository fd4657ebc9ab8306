# first-copy-lists-a-page-a-second

**Found** while making a mirror of a million exposures. It took the register at 1,024 rows a second, with both sides idle.

**Cause.** With a page of exposures in hand, a mirror polled only for the rest of the news. The upstream holds such a poll for a second, and the next page could not be asked for until it ended.

**Fix.** The mirror keeps up to four pages in hand, stores them one at a time, and waits up to a quarter of a second for room before it polls. With 200,000 exposures and 4,096 shards it was ready after 26 s, against 137.

**Test.** `FirstListingPaceTest`.
