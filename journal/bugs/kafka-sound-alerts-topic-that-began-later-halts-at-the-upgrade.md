# A sound topic that began later halts at the upgrade

**Found by** an independent test of Kafka, before the release. `alerts` began at exposure 3, and `kafka-from` was later set back to 1. The upgrade halted the topic, and the changelog named no step for that.

**Cause.** [The check of old records](kafka-old-loss-unseen.md) cannot tell a late start from a lost one, and refuses.

**Not changed.** Going on with a later `completeFrom` would let a lost start pass with no alarm. The changelog now has the upgrade step, and the manual says which number in the message ends the halt.

**Cost.** Without that step, the topic gets no new alerts until a restart with the setting. None is lost.

**Test.** `PastTest.aLostStartHaltsTheTopicUntilKafkaFromSaysThatItBeganLater`.
