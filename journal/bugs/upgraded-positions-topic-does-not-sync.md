# The positions of an earlier release were not made to sync

**Found by** an independent test of an upgrade from 3.0.0.

**How it showed.** The alert topics gained `flush.messages=1`, and `skytile-positions` did not. A power cut could take its last positions, and alerts would repeat.

**Cause.** The take-over went through the topics that have a position.

**Fix.** It treats `skytile-positions` in the same way: only if it has an earlier release's settings, and no `flush.messages` of its own. Without the permission it logs a warning.

**Cost.** Each checkpoint waits for a sync, as it does on a new topic.

**Test.** `BrokerSettingsTest.thePositionsOfAnEarlierReleaseAreMadeToSync`.
