# A raised kafka-from made the upgrade forget a sound filter

**Found by** an independent test of Kafka, before the release. With `kafka-from` raised for another topic's sake, a topic whose filter had never changed halted after a snapshot's return, and had to be deleted.

**Cause.** The setting is one for all topics, and the upgrade cut every filter's history there.

**Fix.** A filter that release 4.0 named is checked over all its time, and forgotten before `kafka-from` only if that finds a hole. Such a hole is logged, and halts nothing.
Keeping the filter without the check lost, since a later comparison would halt at an excused hole.

**Cost.** That span is read once. Release 3.1 and earlier named no filter, so there the setting is still the only word on it, and a loss from before it halts.
If 4.0 took over a topic whose filter had been narrowed earlier, a loss from that earlier time is sent by today's filter, as it is with the default `kafka-from`. The topic's `completeFrom` leaves that time out.

**Tests.** `PastTest.aKafkaFromThatIsRaisedForAnotherTopicForgetsNoSoundFilter` and `aHoleThatKafkaFromExcusesInAdvanceNeverHaltsTheTopic`.
