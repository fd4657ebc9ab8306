# Halts that only an operator could end

**Found by** an audit of the journal, which listed three.

| halt | now |
| --- | --- |
| A widened filter with no position. On 4.0.0 it stopped every topic, until that one was deleted | The nodes' [copies](kafka-lost-position-repeats.md) have the filters, so nothing halts. With no copy either, that topic alone halts, until it is deleted. Leaving it to the check of old records lost, since new alerts then passed the gap first |
| A batch that lands after a gap | It is [held back](../kafka-no-batch-after-a-gap.md), and the topic is filled again in order |
| A quoted column that is not declared | It ends with the declaration, [on a standby too](kafka-standby-stays-halted-after-the-column-is-declared.md), and [holds up no other](kafka-held-topic-never-retried-beside-an-undeclared-column.md) |

**Cause.** Beside the lost position, a take-over refused all topics or none. [Now it sets one aside](../kafka-what-a-topic-is-owed.md#the-halts).

Reading the reasons in pairs showed one more fault. Any halt made the publisher forget every topic's id, so a topic that was deleted meanwhile began afresh with no word to its consumers. Only the refused topic's id is forgotten now.

**What stays.** A gap that already has alerts after it, as an earlier release could leave, still needs an operator. A second reader agreed: a consumer may have read the later alert, and then either never gets the lost one,
or gets it out of order and drops it as a repeat.

**Tests.** `GapGuardTest`, `HaltPairsTest` and `PastEndToEndTest`.
