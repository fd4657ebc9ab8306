# A topic that was made compacted under a running publisher lost alerts

**Found by** a reading of the code, and then shown on stock brokers.

**How it showed.** A new consumer got a quarter of the alerts, while the status stayed `publishing`.

**Cause.** A topic's settings were checked only when a leader took over. The watch compared ids alone.

**Fix.** The watch checks the settings twice a second, and the writer waits for the same check before each new exposure.

Two more suspicions came from that reading. The mark's `flush` could wait two minutes without asking whether the node still led, and now asks. A cut-off broker might call a topic
empty. That matters only for a topic that has records and no position, and it was neither shown nor changed.

**Cost.** A few small requests each second. Compaction that begins at once can still take alerts before anyone cures the setting.

**Test.** `TopicWatchTest.aTopicThatIsMadeCompactedStopsThePublisher`.
