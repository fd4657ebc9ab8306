# An unclean election under a running publisher lost an exposure in silence

**Found by** a reading of the code, and then shown on stock brokers.

**How it showed.** The setting was turned on, an out-of-sync replica was elected, and the topic lacked an exposure that the status counted.

**Cause.** That of [kafka-settings-checked-only-at-take-over](kafka-settings-checked-only-at-take-over.md), and that of [broker-power-cut-skips-alerts](broker-power-cut-skips-alerts.md).

**Fix.** The setting now halts a running publisher. An election that an operator forces shows as a shorter partition.

**Test.** `TopicWatchTest` for the watch and the loss, and `EmbeddedKafkaEndToEndTest` for this setting.
