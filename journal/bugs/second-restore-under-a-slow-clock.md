# After a second restore under a slow clock, a consumer skipped alerts or waited for ever

`second-restore-under-a-slow-clock`. **Found by** an independent record of faults.

**How it showed.** One backup was restored twice. With the second clock an hour slow, the consumer got none of 1,800 new alerts. With both slow, both timelines had the same offsets.

**Cause.** A range followed from its fork's time alone, and a fetch past the end waited.

**Fix.** A range is also drawn from its timeline's random id, by [the new rule](../kafka-offsets-without-a-clock.md), and an offset past the end is refused.

**Cost.** The consumer gets its whole topic again. A timeline has one more field.

**Test.** `TopicOffsetsModelTest`, with clocks from 57 years slow to 200 fast.
