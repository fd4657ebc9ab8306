# sigterm-races-an-offer

**Found by** an independent test of the fixes for absent watchers and late coverage. A watcher got SIGTERM while its writers sealed chips, and 15 s later the exposure was saved without the rest of them. No release had this bug.

**Cause.** Its last word and its next offer had the same number, so the offer stayed. The leader then took the watcher's own chips for another sender's, and retired it.

**Fix.** A last word takes back all of that run's offers, and none counts after it. It costs nothing.

**Test.** `DeadlineSimulationTest.itsOwnOfferThatCrossesItsLastWordDoesNotRetireIt`, in both orders.
