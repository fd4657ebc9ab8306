# Two surveys that took over at once both wrote to one topic

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Two new clusters waited out the same outage. Both then said `publishing`, and thousands of alert ids had two contents. It is a race, and some runs do not show it.

**Cause.** Each cluster has its own transactional id, and fenced only those whose positions it had read. If both read before either wrote, neither ever looked again. Two restores of one backup had the same race.

**Fix.** A take-over commits its positions only if no other cluster has stored one since it read: see `Positions.claim`, and [the options that lost](../kafka-ends.md#two-clusters).

**Cost.** One more short reading at each take-over.

**Test.** `TakeOverTest.ofTwoClustersThatTakeOverAtOnceOnlyOneWrites` holds both between their reading and their writing, as new clusters and as restored ones.
