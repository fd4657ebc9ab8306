# In a rolling upgrade, a leader of 4.0.0 halted every topic at a gap that was none

**Found by** an independent test of the rolling upgrade, before 4.1.0's release. A leader of 4.1.0 was killed while it published `mag > 22` with fluxes of 0. A node of 4.0.0 took over, halted all topics, and advised deleting that one.

**Cause.** The first leader had left out those alerts, by [today's reading](kafka-new-reading-halts-a-sound-topic.md) of the filter. The second selects them, and missed them past the position.

**Fix.** A writer that begins beside an earlier node publishes all that either reading selects. Neither release takes an extra record for a gap. Its positions mark those exposures, so a resend gives the same.
When the upgrade ends it makes a checkpoint, and the next writer goes on by today's reading.

The earlier reading alone lost, since that time is [sent again by either](kafka-resend-reads-4.0-filters-anew.md), and would then differ from what the topic had had.

**Cost.** During the upgrade such a topic can have more alerts than a stream with its filter. Replicas cannot screen for it, so it catches up more slowly. The upgrade's end costs one take-over.

**Beyond this fix.** A leader of 4.0.0 that was behind had replicas screen its alerts, and those of 4.1.0 left out what only the earlier reading selects, up to 7,006 alerts in an independent test. They now [screen by its reading](mixed-screening-outlasts-the-upgrade.md).

**Tests.** In `PastTest`: `aWriterThatBeganInAnUpgradeLeavesOutNothingThatRelease4Selects`, and for the fix's own risk `aLeaderThatHasNotHeardOfTheUpgradesEndFindsNoGapInWhatWasSentSince`.
