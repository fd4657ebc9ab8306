# Halts that only an operator could end

**Found by** an audit of the journal, which listed three.

| halt | now |
| --- | --- |
| A widened filter with no position. On 4.0.0 it stopped every topic, until that one was deleted | The nodes' [copies](kafka-lost-position-repeats.md) have the filters, so nothing halts. With no copy either, that topic alone halts, until it is deleted. Leaving it to the check of old records lost, since new alerts then passed the gap first |
| A batch that lands after a gap | It is [held back](../kafka-no-batch-after-a-gap.md), and the topic is filled again in order |
| A quoted column that is not declared | It ends with the declaration, [on a standby too](kafka-standby-stays-halted-after-the-column-is-declared.md), and [holds up no other](kafka-held-topic-never-retried-beside-an-undeclared-column.md) |

**Cause.** Beside the lost position, a take-over refused all topics or none. [Now it sets one aside](../kafka-what-a-topic-is-owed.md#the-halts).

Reading the reasons in pairs showed one more fault. Any halt made the publisher forget every topic's id, so a topic that was deleted meanwhile began afresh with no word to its consumers. Only the refused topic's id is forgotten now.

**A gap's halt outlived the gap,** as a second reader found. It was a flag in the position, which only the topic's deletion cleared. An emptied topic still said that alerts lay after its gap.
Now each retry judges the flag by the partitions (`StoredGaps`).

| gap | its halt ends |
| --- | --- |
| Just past the position | Once its partition holds no later alert. All is then sent from the gap on, in order. The same is asked of any partition that retention has passed, since a gap there would look like expired records |
| Noted by 3.1 or 4.0.0, which named no partition | Once no partition holds an alert |
| An old hole, far behind the position | Once its partition begins after it. Nothing is sent again, and `completeFrom` moves past it |

| option that lost | why |
| --- | --- |
| Send all again from the gap at once | Every later reader of the topic would get an object's alerts out of order, and one that drops repeats would lose alerts with no word |
| Do that if no lost alert's object has a later one | The order holds, but the manual's rule for repeats still drops them |
| Have the publisher delete the records | Kafka deletes only from the start, so a consumer that lags would lose sound alerts |
| Let `kafka-from` excuse a gap | One that was raised for a new topic would excuse it unseen |

It costs a partition's number in the position, and a few fetches at each retry. A consumer that had read past the gap gets the lost alerts late, also when it is retention that ends the halt.

**What stays.** A batch can still [land after a gap](../kafka-no-batch-after-a-gap.md#what-stays) through a proxy, or at a forced unclean election. The topic then halts until those records expire or an operator deletes them.
The second reader found no way to prevent that. A sequence is the only condition that a broker checks, and it takes any from a producer whose records it has all lost.

**Tests.** `GapTest`, `GapGuardTest`, `HaltPairsTest` and `PastEndToEndTest`. `GapGuardTest.norDoesOneThatAProxyCarriesThroughTheRestart` is expected to fail.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
