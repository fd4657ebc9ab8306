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

**Cost.** One reading of each topic. A filter that was widened under 4.0.0 or earlier, within the brokers' retention, needs a step in the upgrade. So does one that is widened in the upgrade.

**What stays.** Expired records are no evidence, and the second reader found no fix for that. Nothing tells of an alert that only a forgotten filter selected.
A topic that lost all its first exposures under 3.0.0 or earlier looks like one that began later. While the check runs, `completeThrough` is the earlier release's word.

**Tests.** In `PastTest`: the two `anOldHole` cases, `aHoleFromBeforeAChangeOfFilterHaltsTheTopicUntilKafkaFromExcusesIt`, `aFilterThatRelease4NarrowedLeavesNoHole` and `repeatsAndExpiredRecordsAreNoHoleAndTheCheckIsNotMadeTwice`. `PastEndToEndTest`.
