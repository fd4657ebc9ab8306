# Wide assignments ended a small coordinator

**Found by** an independent test of subscribers' memory, as `pattern-subscriptions-stop-coordinators`, also in 5.0.0.

**How it showed.** 2,000 anonymous groups of the new protocol subscribed by a pattern to 4,096 partitions. At `memory-mib=1024`, two coordinators in turn ended with `OutOfMemoryError` within a minute. Started again without those clients, they stayed up.

**Causes.** Assignments passed no admission, which [is fixed](anonymous-patterns-fill-every-logins-store.md). Also, Kafka holds about 300 bytes of heap for an assigned partition, of which the store counts 12. Neither a login's limit nor the store's 32 MiB followed `memory-mib`.

One run of each, with that first fix alone. Each login has 16 topics of 256 partitions, and the pattern matches all.

| `memory-mib` | nodes | who subscribes | result |
| --- | --- | --- | --- |
| 1024 | 3 | the anonymous | all live |
| 512 | 1 | the anonymous | lives |
| 1024 | 1 | they and 8 logins | lives |
| 512 | 1 | they and 8 logins | ends after 17 s |
| 1024 | 1 | they and 12 logins | ends after 20 s |

At the default memory a full store took 837 MB of heap, and the node lived.

**Fix.** Below the default memory, `AssignmentRoom` lowers the partitions that may be assigned, for each login and for all together, as the other limits on size are lowered. A group of up to 32 partitions passes its login's limit, so strangers lock out no usual group. Stored bytes and commits keep their stated limits.
A coordinator that finds more than it can hold, as after a larger one or after 5.0.0, first removes the members of the widest groups. They keep their commits and join again, as after a restore.

On a real node with 12 logins and the anonymous, 512 MiB then carried 64 groups of 4,096 partitions, and 1024 MiB carried 145. Both refused the rest and lived. Without the fix, the same run with 8 logins ended the smaller node.

**Cost.** A small node refuses wide groups that it might have carried while it was idle. Members that are removed at a takeover repeat what they had not committed. As after any lost session, one under `latest` skips in a partition for which it has never committed.

**Not chosen.** Following the least memory of all nodes would spare a takeover those removals, but not a node that is restarted with less.

**Test.** `WideAssignmentsTest.strangersAssignmentsLeaveHalfOfTheSmallestHeap` has the bound that it had as an expected failure, and now gives its node the least memory. `aSmallNodeThatTakesOverLoadsOnlyWhatFitsAndKeepsEveryCommit` and `GroupAdmissionTest.withLittleMemoryOneLoginLeavesRoomForOthersAndAllTogetherAreBounded` are new. A second reader found the move to the least memory right, and had the takeover's test check that it begins above the bound, and that each group keeps its own offset.
