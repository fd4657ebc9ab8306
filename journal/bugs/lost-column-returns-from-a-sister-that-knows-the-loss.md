# A lost column came back from a mirror that had heard of the loss

**Found by** an independent test of [the last fix](lost-column-returns-from-a-stale-mirror.md). Two mirrors named each other. One was down during a restore, and later heard of it from the other, while the cluster was gone. The other restarted, took the lost column back from it, and was promoted with that.

**Cause.** That fix took an outlook that lists a loss for one whose orders are from after it. But a mirror adds up losses from any upstream, also where it keeps its own orders.

**Fix.** A mirror stores and sends which loss its orders are from after (`Outlook.ordersAfterMjd`), and that is compared. Orders from after a later loss need no date, so the sister now drops the column too. That rule alone lost: from an upstream that is behind its rows, a mirror takes only the losses.

**Cost.** One optional field, which earlier releases skip. A sister of 4.0 does not send it.

**Test.** `MirrorOutlookTest.noSisterBringsBackALostColumnOrTakesOneThatStandsHoweverItHeardOfTheLoss` runs seeded declarations, losses, restarts and news among three mirrors.
