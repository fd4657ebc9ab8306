# Deleting the positions could halt every topic

**Found by** an independent test of the clients, which deleted `skytile-positions` again and again on a broker with stock settings.

**Cause.** Kafka's producer asks for its topics every few seconds, and lets the brokers make any that is missing. If it came before the watch, the topic was back without compaction, which halts the publisher.

**Fix.** Both producers now forbid that. Kafka has no setting for it, which we had taken to mean that it cannot be done. But [the guard](../kafka-no-batch-after-a-gap.md) already supplies a producer's metadata.
Mending the topic afterwards lost, since it needs more permissions, and leaves one replica.

**Cost.** None. Another client that asks for a deleted topic can still have it made.

**Test.** `BrokerSettingsTest.neitherProducerHasADeletedTopicMadeAgain`.
