# One wide commit stalled other logins' groups

**Found by** an independent test of Kafka's consumers, as `consumers/one-wide-commit-stalls-other-logins-groups`.

**How it showed.** A commit of 10,240 partitions broke the log's limit on an entry. The coordinator started again each time, so another login's dead member never expired.

**Cause.** We took `max.message.bytes` for a limit that Kafka's runtime enforces. It only batches by it, and leaves the refusal to its log.

**Fix.** `WriteQueue` spreads offsets, and their removals, over several writes, and tells Kafka only of whole appends. What must count together is refused past 1 MiB, as on a stock broker, and that fails no other request. A wide commit also goes to Kafka in turns of about 1,000 partitions, so others come between.

**Cost.** A wide commit that fails may be stored in part, as its answer for each partition allows.

**Test.** The seeded `WriteQueueTest`, and `WideGroupsTest.aCommitThatNoEntryOfTheLogHoldsIsStoredAndCanBeDeleted`.
