# TAP's jobs were evicted before they were fetched

**Found by** a reading of the limits. Jobs shared 4 MiB, and any that was 10 s old gave way, fetched or not. So a batch of about 2,000 lost its first jobs to its last. A large job gave way to a small one at once.

**Fix.** Jobs that are fetched, aborted or expired give way first. A client's unfetched ones may take half of the memory, and its next is a 503 that says so.

Never evicting an unfetched job lost: a few addresses could then close `/tap/async` for an hour. So if unfetched jobs fill all of the memory, the client that has the most still loses some.

**Cost.** Up to 8 MiB of heap, where it was 4.

**Test.** `FixedAnswersEndToEndTest.aBatchOfJobsIsRefusedBeforeAnUnfetchedOneIsLost`.
