# A mirror's own handover gave the nodes' offsets to other alerts

`mirrors-handover-gives-one-offset-two-alerts`. **Found by** an independent test of the operator's tools.

**How it showed.** A mirror had `--kafka-handover 4`, and its cluster none. All 715 offsets that both had named different alerts, and a consumer that moved skipped 334.

**Cause.** Every topic's range for a fork began at the fork's time, whatever its ranks counted from.

**Fix.** Each of a mirror's own topics has a lead, which is a hash of its filter, partitions and start, and is added to its ranges: [the new rule](../kafka-offsets-without-a-clock.md). One that 5.0.0 made keeps the ranges that it has, and gets its lead from the next fork on.

**Cost.** None. A range that a mirror of 5.0.0 already shares with its nodes stays shared until the next fork, since its offsets are in use.

**Test.** `MirrorTopicsTest.theMirrorsOwnHandOverSharesNoRangeWithTheSurveys`, and the consumers that move to mirrors in `TopicOffsetsModelTest`.
