# A topic that was made again reused the old one's offsets

`remade-topic-reuses-offsets`. **Found by** an independent record of faults.

**How it showed.** A topic was made under a clock an hour fast, the survey forked, and the topic was made again. Its group skipped 402 of 808 alerts, and 260 offsets named two alerts.

**Cause.** The new topic was put a second above the old one's first range, and so was the old one's second range.

**Fix.** A topic now lies above the *last* range of every earlier one of its name, with room for all its alerts, and at a random place: [the new rule](../kafka-offsets-without-a-clock.md). A mirror remembers the topics that it no longer serves for this.

**Cost.** None.

**Test.** `TopicOffsetsModelTest`, whose topics are made again under wrong clocks.
