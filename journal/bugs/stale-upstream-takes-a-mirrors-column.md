# An upstream that was out of touch took a column from a mirror

**Found by** an independent test of the operator's tools.

**How it showed.** A mirror followed the cluster and a sister mirror, which had lost the cluster. After a declaration the mirror was ready while the column came and went. Once the cluster was gone it erased the column from its disk, and its promotion dropped that column's values from the next exposure.

**Cause.** Any outlook as of the mirror's last exposure counted as current, however old. A waiting column that it lacked was taken to be lost.

**Fix.** An outlook takes a column back only if its date is after the mirror last heard of a new column, or started. After that, an outlook adds a column only if it is no older than the one that took one back. An outlook whose columns are declined does not make the mirror ready. Columns that are declared again after a loss now also wait in their new order.

**Options that lost.** Summing columns as withdrawals are summed would list a lost column for ever. Comparing the two lists of losses fails too: a mirror hears of a restore before it can take that cluster's outlook, so two mirrors can know the same losses and other columns. Taking the outlook with the latest date is unsafe, since a date is only a lower bound.

**Cost.** A lost column leaves a mirror's list a poll or two later. A mirror of 4.0.0 gives no date, so as an upstream its outlook is dated by its last word from a quorum.

**Tests.** In `MirrorOutlookTest`: `anUpstreamThatIsOutOfTouchTakesNoColumnEvenAfterARestart`, and the seeded `noOlderOutlookChangesItsColumnsThroughAnyDeclarationsAndLosses`.
