# A consumer of a trial survey skipped the real one's first alerts

`offset-past-the-end-skips-a-new-surveys-alerts`. **Found by** an independent test of Kafka's clients.

**How it showed.** It had read 4,000 alerts of a survey that was then wiped. Of the new survey's 6,000 it got the last 2,000, with no error.

**Cause.** `alerts` began at 0 in every survey, and a fetch past the end waited until the offset existed.

**Fix.** Each survey begins at a random offset, by [the new rule](../kafka-offsets-without-a-clock.md). A fetch past the end gets `OFFSET_OUT_OF_RANGE` once a quorum read shows that no node has given it out. On a mirror that read goes to the cluster. A stock consumer then asks for the end, so that connection is told the start.

**Cost.** `alerts` and `notices` no longer begin at 0 in a new survey, so an end offset is no count. A consumer that is ahead of its node costs one quorum read a fetch, and may hold that fetch for 3 s.

**Test.** `KafkaConsumersTest.aConsumerWhoseOffsetWasNeverGivenOutSkipsNothing`, with Java and librdkafka under both policies, and the model's surveys that are founded anew.

Two older tests changed. `aConsumerThatIsAheadOfTheNodeWaits` had its consumer ahead of the whole survey, which is this bug, and now has it ahead of its node. `TopicsEndToEndTest` counts the notices' offsets from the first, and not from 0.
The script of [wrong-clock-expires-commits](wrong-clock-expires-commits.md) expects its commits to add up to 1,200 in its set-up. Its copy first subtracts the earliest offset from each.
