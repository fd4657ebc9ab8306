# two-coverages-miss-earlier-units

**Found by** an independent test of [resends](../resend-by-receipt.md). An exposure whose coverage came in two requests got a 409 when it was resent under later units.

**Cause.** Among the requests that are kept for other readings, any lone coverage replaced any other, and a chip's coverage replaced its rows.

**Fix.** A request replaces only one whose rows and outlines it all has, or the same watcher's earlier offer.

**Cost.** None.

**Test.** `ResentChipsTest.coveragesThatCameApartAreAllReadUnderTheEarlierUnits`.
