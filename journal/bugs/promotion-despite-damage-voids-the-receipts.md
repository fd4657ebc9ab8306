# promotion-despite-damage-voids-the-receipts

This is `operators/promotion-despite-damage-voids-the-receipts`. **Fixed.** **Found by** an independent test of the operator's tools. After a mirror without its outlook was promoted, the watcher ignored its receipts, and lost exposures got other bytes.

**Cause.** Such a survey begins with the timeline of all zeros, and senders passed over the lines of any other survey.

**Fix.** The promotion also names the first timeline in the mirror's rows. A sender knows such a survey by its list of timelines, and then looks for a lost exposure's id and time among all lines of its log. `ingest` takes the log that names one of those timelines. That also works on a cluster that 5.0.0 promoted. The refusal before `--despite-damage` now lists all that is lost.

The first timeline stays all zeros. A row cannot tell the founding from a fork before the first exposure, and calling it the founding would serve a reader from before that fork.

**Cost.** If the mirror held only loaded exposures, no row names a timeline, and plain `ingest` needs `--sent-log`. The watcher does not.

**Tests.** `ResendingTest.receiptsOutliveAPromotionThatLostTheSurveysId`, `MirrorOrdersTest.withoutItsOutlookItStillNamesTheTimelinesOfItsFirstAndLastRows`.
