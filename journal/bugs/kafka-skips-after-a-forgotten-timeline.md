# Kafka's consumers skipped alerts after a restore that forgot their timeline

**Fixed** before release 5. **Found by** the model of offsets, which at first excused it.

**How it showed.** Restore a backup of exposure 10, go on, and then restore a backup of exposure 20 of the first history. A consumer that read in between never got 11 to 20. Readers of notices missed theirs likewise.

**Cause.** Every offset in a gap resumed at the next fork, even one of a timeline that had forked earlier.

**Fix.** An offset of no known range resumes at the topic's start, at new offsets. [The options](../kafka-front.md#a-timeline-that-the-survey-has-forgotten) are with the design.

**Tests.** `TopicOffsetsModelTest`, `NumberedNoticesTest` and `ConsumersAtForksEndToEndTest`.
