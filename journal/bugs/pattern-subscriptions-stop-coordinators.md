# Wide assignments can end a small coordinator

**Open**, for many logins together. **Found by** an independent test of subscribers' memory, as `pattern-subscriptions-stop-coordinators`, also in 5.0.0.

**How it showed.** 2,000 anonymous groups of the new protocol subscribed by a pattern to 4,096 partitions. At `memory-mib=1024`, two coordinators in turn ended with `OutOfMemoryError` within a minute. Started again without those clients, they stayed up.

**Causes.** Assignments passed no admission, which [is fixed](anonymous-patterns-fill-every-logins-store.md). Also, Kafka holds about 300 bytes of heap for an assigned partition, of which the store counts 12. Neither a login's limit nor the store's 32 MiB follows `memory-mib`. That remains.

One run of each, with the fix. Each login has 16 topics of 256 partitions, and the pattern matches all.

| `memory-mib` | nodes | who subscribes | result |
| --- | --- | --- | --- |
| 1024 | 3 | the anonymous | all live |
| 512 | 1 | the anonymous | lives |
| 1024 | 1 | they and 8 logins | lives |
| 512 | 1 | they and 8 logins | ends after 17 s |
| 1024 | 1 | they and 12 logins | ends after 20 s |

At the default memory a full store took 837 MB of heap, and the node lived.

**Why it is open.** A bound that follows the heap would give a small node less than the stated limits. It would also have to hold when that node takes over from a larger one. A real fix needs assignments that take less heap than Kafka's do.

**Test.** `WideAssignmentsTest.strangersAssignmentsLeaveHalfOfTheSmallestHeap` is expected to fail. It counts the partitions that are assigned, at the measured 300 bytes, and ends no node.
