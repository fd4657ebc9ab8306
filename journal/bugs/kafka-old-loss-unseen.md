# A topic with an old hole was called complete

**Found by** an audit of the journal. It then showed on real releases: brokers lost exposure 2 under release 2, and after upgrades to 3.1 and 4.0 the topic was complete through exposure 6.

**Cause.** Release 3.1 took the ends as it found them, and 4.0 trusted its positions. [Comparing the whole topic](kafka-loss-before-the-upgrade-unseen.md) held up new alerts, so it was left to the operator. A filtered topic of 3.0.0 was never judged.

**Fix.** Whatever a position of 4.0.0 or earlier covers is marked as unchecked. `TopicAudit` reads those records on a thread of its own, beside a stream of light alerts, and stores how far it has come. A hole halts that topic.

No earlier release kept the text of a former filter, so in a filtered topic a hole looks like a filter that was widened. That halt names the exposure, and `kafka-from` ends it with the topic kept.
A mere warning lost, since the topic would still be called complete. Guessing from the pattern of the misses lost, since one rare alert gives none.

**The first fix fell short.** It passed over all before a change of filter under 4.0.0, or in the upgrade. A second reader proposed to check that span with today's filter too. With the loss under release 2 and a narrower filter
under 4.0.0, the first fix called the topic complete through exposure 5, without exposure 2. Checking the span uncovered two more mistakes.

- The check read up to the position's ends, and after a tombstone those lie before that span. It now reads to the partitions' own.
- A miss counted as expired until the check had found one alert. Now any earlier record that is kept ends that excuse.

**The second fix fell short too,** as another reading of this file found. Three things still passed as complete.

| case | now |
| --- | --- |
| A topic that had lost all its first exposures looked like one that began later. With `alerts` emptied under release 2, it was `publishing` without exposures 1 and 2 | The check begins at `kafka-from`, in every partition that has had nothing expire. The topic halts until `kafka-from` names its start |
| An alert that only a forgotten filter selected, or that would have expired | Nothing can tell. So the status has `completeFrom`, before which it claims nothing. For an inherited filtered topic that is the upgrade |
| Anything, while the check ran | `completeFrom` lies after all that is still to check |

| option that lost | why |
| --- | --- |
| Send a lost start again | It would follow its objects' later alerts, and a consumer that drops repeats would drop it |
| Send every alert that a forgotten filter might have chosen | That is all of them |
| Halt every inherited filtered topic until the operator vouches for it | It stops sound topics in each upgrade, and the operator can check no more than the publisher |
| Trust 4.0.0's `filterFrom` | It is the oldest record's exposure if 4.0.0 took the topic from an earlier release, and the position does not say which |
| Only report a lost start, by `completeFrom` | There the setting says what was owed, so a refusal is possible |

**Cost.** One reading of each topic. `kafka-from` must be set in the upgrade for a filter that was widened under 4.0.0 or earlier, or is in the upgrade, and for a topic that began later than that setting now says.
Neither applies once retention has passed that time in every partition. A sound filtered topic's `completeFrom` understates it. The loss of an alert of a forgotten filter still cannot be seen or mended.

**Tests.** `CompleteFromTest`. In `PastTest`: `aLostStartHaltsTheTopicUntilKafkaFromSaysThatItBeganLater`, the two `anOldHole` cases, `aHoleFromBeforeAChangeOfFilterHaltsTheTopicUntilKafkaFromExcusesIt`, `aFilterThatRelease4NarrowedLeavesNoHole` and `repeatsAndExpiredRecordsAreNoHoleAndTheCheckIsNotMadeTwice`. `PastEndToEndTest`.
