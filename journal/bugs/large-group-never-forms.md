# A classic group with long subscriptions never formed

**Found by** an independent test of Kafka's consumers, as `consumers/large-group-never-forms`.

**How it showed.** Forty members with requests of 20 KB had no partition after 90 s, and no error.

**Cause.** A request held 64 times its size in the node's limit until it was answered, which is the most that decoding can take. A join is answered once all have joined, so the first kept the last out.

**Fix.** Once a join or a sync is decoded, it holds what its bytes and elements take. The pace of joins had a like mistake, since it charged every member again at each rebalance. It now charges only what a member adds.

**Test.** `WideGroupsTest.joinsThatWaitForTheRestOfTheirGroupLeaveRoomForIt`, and `GroupAdmissionTest.aMemberThatJoinsAgainAtEachRebalanceUsesUpNoPaceOfJoins`.
