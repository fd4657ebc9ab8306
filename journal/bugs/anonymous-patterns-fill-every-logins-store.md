# Anonymous groups with a pattern filled the store of every login

**Found by** an independent test of subscribers' memory, as `anonymous-patterns-fill-every-logins-store`.

**How it showed.** 800 anonymous groups of the new protocol subscribed by a pattern to 4,096 partitions. None was refused, and they took all 32 MiB of the store. Another login's first commits then failed with `COORDINATOR_NOT_AVAILABLE`.

**Cause.** A join was admitted by the hundred bytes of its request. Kafka makes the assignment at a later heartbeat, and that passed no admission.

**Fix.** `AdmittedAssignments` wraps Kafka's assignors. Each partition that a group gains must find 12 bytes of room in `GroupAdmission`, or that heartbeat gets `GROUP_AUTHORIZATION_FAILED`. A rebalance that adds none always passes, and a group of a full login keeps its own room.

| other option | why not |
| --- | --- |
| Judge each heartbeat by the topics that it names and its group's stored matches. Built in 848a799d | It stopped the first case. But it missed topics that were named before they were made, and all but a group's longest pattern |
| Match the pattern at the join, and reserve | It misses topics that are made later, and the next coordinator has no reservations |
| Refuse heartbeats once the login is full | It ends sound groups too |
| Refuse the write | That fails other logins' requests in the same batch |

**Cost.** The group's id comes from Kafka's look-up of its settings just before it assigns, so another release of Kafka could break this. The test would then fail. If a group of a full login outgrows its room, all its members get the error.

**Still counted only once stored**, as read in the code and not tried: the names that a pattern matched, and the 8 bytes of each partition that wait for its member's next heartbeat. Groups whose members all delay that could take three times their login's limit.

**Test.** `WideAssignmentsTest.assignmentsStopAtTheLoginsLimitAndThoseThatWereMadeStillRebalance`, by a pattern and by names whose topics are made later. `GroupAdmissionTest.aFullLoginsGroupIsAssignedNoMoreThanItsRoom` replaces the first fix's test, with the same groups and sizes.
