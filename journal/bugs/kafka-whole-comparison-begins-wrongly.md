# A topic that was compared whole missed its first alerts, or halted for no gap

**Found by** reading what a loss does once the brokers have compacted the positions, so that no earlier one is left. The first two were then shown with real compaction.

- The comparison began at the oldest record that was left. If the partition with the topic's first alerts had lost everything, they were never sent again, and status called the topic complete.
- If a filter had ever been widened, what the narrow one had left out counted as a gap. So the loss of one last batch halted every topic for good.
- After a change of filter, gaps were not judged until every partition's tail had been passed. One quiet partition kept that so, and a real gap went unseen.

**Cause.** A position said which filter chose its tail, but not since when the topic was owed that filter's alerts.

**Fix.** It now holds that exposure. A comparison begins no later while nothing has expired, and only an alert from there on can be a gap. For a position of an earlier release it is the oldest record's.
Beginning at `kafka-from` lost: operators raise it to begin another topic again, and one that is lowered would give a false gap.

**What stayed.** The exposure in which a filter changes was not judged [until 4.1](kafka-filter-change-gap.md). For a topic without a position, see [the tombstone](kafka-tombstone-stops-the-publisher.md).

**Tests.** `ResumptionTest`.
