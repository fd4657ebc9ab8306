# upgrade-forgets-that-ids-are-lost

**Fixed.** **Found by** an independent test of upgrades. After a `go-on` beside a member of 4.1, finishing the upgrade let lost exposures in without receipts, under the new recipe and so with other bytes.

**Cause.** Release 4's guard of lost ids ended with the first timeline, and an upgrade's timeline closes nothing.

**Fix.** At the feature level of corrections the guard goes on, until an exposure is saved that does not retrace the loss, or an operator's fork takes its place.

**Cost.** If 4.1 lost exposures and has saved nothing new since, the next upload without a receipt may need `jump`. The `forkedAfter` of an `earlier-loss` is still the last exposure at the upgrade, since release 4 did not record where the loss was.

**Tests.** `EditionsTest.anUpgradeKeepsTheGuardOfLostIdsUntilAnotherExposureIsSaved`.
