# A lone owner is never blamed

**Found by** a reading of [matching at the owners](../matching-at-owners.md), before its release. In the simulation, one node whose reads hung held an exposure up for 33 s, though two other replicas were well.

**Cause.** An owner is judged against the other owners that have rows. There are none if the exposure lies in one owner's tiles, or if the leader's site has one node. The leader then waited 10 s, blamed the coordinator, and chose the same owner again, three times.

**Fix.** Such an owner times its own reads, and refuses after 2 s and its grace. That is about when release 3 turned to another replica. With one replica it waits, since there is no other.
The coordinator cannot set that limit, because an answer also waits for earlier exposures. A limit for every owner would give up all of them over a cold field.

**What remains.** If all of several owners hang at once, only the leader's 10 s finds them.

**Test.** `SharedMatchingTest.anOwnerThatHasAllTheRowsAndCannotReadCostsUnderThreeSeconds`.
