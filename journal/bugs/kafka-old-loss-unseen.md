# A topic with an old hole was called complete

**Found by** an audit of the journal. It then showed on real releases: brokers lost exposure 2 under release 2, and after upgrades to 3.1 and 4.0 the topic was complete through exposure 6.

**Cause.** Release 3.1 took the ends as it found them, and 4.0 trusted its positions. [Comparing the whole topic](kafka-loss-before-the-upgrade-unseen.md) held up new alerts, so it was left to the operator. A filtered topic of 3.0.0 was never judged.

**Fix.** Whatever a position of 4.0.0 or earlier covers is marked as unchecked. `TopicAudit` reads those records on a thread of its own, beside a stream of light alerts, and stores how far it has come. A hole halts that topic.

Releases up to 3.1 stored no filter, so in a filtered topic a hole looks like a filter that was widened. That halt names the exposure, and `kafka-from` ends it with the topic kept.
A mere warning lost, since the topic would still be called complete. Guessing from the pattern of the misses lost, since one rare alert gives none.

**Cost.** One reading of each topic. A filter that was widened under 3.1 or earlier, within the brokers' retention, needs a step in the upgrade.

**What stays.** Expired records are no evidence. Where 4.0.0 noted a change of filter, or met a filtered topic of 3.0.0, it left no text of the earlier filter, and that part is not judged.

**Tests.** In `PastTest`, the two `anOldHole` cases and `repeatsAndExpiredRecordsAreNoHoleAndTheCheckIsNotMadeTwice`; `PastEndToEndTest`.

**A second reader** found no fix for expired records. The spans whose filter was not stored stay open: `TopicPast.inherited` could audit them with today's filter, as it does for 3.1, and let `kafka-from` excuse a miss.
