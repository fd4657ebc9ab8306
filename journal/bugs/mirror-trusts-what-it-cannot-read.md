# A mirror took a wrong charter while its shards could not be read

**Found by** a reading of the code, and then a test with failing reads.

**How it showed.** It had lost its charter, and its upstream had another tile order. It became ready, and served 2,818 of 3,000 alerts without their histories.

**Cause.** Each shard that could not be read was dropped from the evidence, so with none readable any charter fitted.

**Fix.** A start without a charter fails unless at least as many shards testify as fail to be read, and the service starts it again. Damaged shards do not count either way, since they are replaced.
Demanding every shard lost: one bad sector would stop the mirror for good.

**Cost.** Such a mirror is down until its disk reads again.

**Test.** `MirrorSimulationTest.aLostCharterIsNotTakenOnTrustWhileTheShardsCannotBeRead`.
