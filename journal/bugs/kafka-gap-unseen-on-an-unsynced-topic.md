# A gap in a topic that does not sync could go unseen

**Found by** a reading of [the design of the partitions' ends](../kafka-ends.md).

**How it showed.** The brokers lost acknowledged alerts, a later one landed in their place, and the leader died before it had stored that. The next leader found the partition as long as it should be.

**What failed.** Making topics sync did nothing for an operator's own. Asking where a stored epoch ended could not show the loss of alerts that were acknowledged after the last checkpoint.

**Fix.** The evidence is in the partition, so [each take-over reads it](../kafka-one-writer.md). The position's last alert shows that offsets were used again, and the tail shows what is missing.

**Tests.** `TopicWatchTest.anAlertThatLandsAfterAGapHaltsEveryLaterPublisher`, and `OneWriterSimulationTest`.
