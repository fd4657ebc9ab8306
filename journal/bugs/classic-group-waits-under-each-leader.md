# A classic group waited for its old member under each new leader

**Found by** [the fault record of release 5](../promises-of-release-5.md). Two groups of librdkafka got nothing for 319 s while a majority was reachable. Nothing was lost.

**Cause.** After an outage longer than its session of 45 s, a client gives up its membership and joins as a new member. The stored group still has the old one, and the coordinator waits a whole session for it before it shares out the partitions.
Each new coordinator loads that group and begins the wait again, and the leader changed every 25 to 35 s.

**Fix.** `CoordinatorLog` gives each classic member that it loads a session of at most 10 s, which was Kafka's default before 3.0. A member's own value returns when it next joins. Static members keep theirs, since they come back under the same name.

**Not built.** Dropping all members at a load would make every group rebalance at each change of leader. Shortening only the first wait needs the inside of Kafka's coordinator.

**Cost.** A live member that is silent for 10 s under a new leader is dropped. It joins again, and repeats what it had not committed.

**What stays.** A group still waits for as long as no leader lasts those 10 s.

**Test.** `KafkaGroupsTest.aNewCoordinatorDoesNotWaitOutTheSessionOfAMemberThatNeverCallsIt`, whose old member has a session of half an hour.
