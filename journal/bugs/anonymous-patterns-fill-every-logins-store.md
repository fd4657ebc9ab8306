# anonymous-patterns-fill-every-logins-store

**Found by** an independent test of subscribers' memory, also in 5.0.0. 800 anonymous groups of the new protocol subscribed by a pattern to 4,096 partitions. None was refused, and another login's commits then failed for lack of room.

**Cause.** A heartbeat was admitted by its own bytes, or not at all. But with any heartbeat the coordinator may store an assignment, which took some hundred times more.

**Fix.** Each such heartbeat needs room for the partitions of the topics that it names, and of those that its group's pattern has matched. A group that already stores that much needs none, so it goes on in a full login.

**Cost.** A list of matched topics is decoded for each heartbeat of a group with a pattern. A full login's group may now be refused when it subscribes to much more, or its pattern comes to match that.

**What remains,** by the code: a group is not asked for topics that it named before they were made, nor for more than its longest pattern. [The coordinator's heap](pattern-subscriptions-stop-coordinators.md) is then bounded only by the whole store.

**Test.** `GroupAdmissionTest.aFullLoginsGroupIsAssignedNoMoreThanItsRoomByNameOrByPattern`.
