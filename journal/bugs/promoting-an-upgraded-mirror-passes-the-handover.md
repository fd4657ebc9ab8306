# Promoting an upgraded mirror of 4.1 asked for no handover

`promoting-an-upgraded-mirror-passes-the-handover`. **Found by** an independent test of the operator's tools.

**How it showed.** At the old brokers' address, 613 of their 671 offsets named other alerts.

**Cause.** `promote` went by the release of the mirror's folder, and not by the survey's.

**Fix.** It asks the mirror's outlook whether the survey has begun a timeline, as `restore` asks the backup.

**Cost.** None.

**Test.** `PromotionStepsTest.itTakesTheOldBrokersPortOnlyWithAHandover`, now also for a folder that this release has labelled.
