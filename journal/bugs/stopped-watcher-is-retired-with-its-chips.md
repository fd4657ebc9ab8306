# stopped-watcher-is-retired-with-its-chips

**Found by** an independent test of [the fix for absent watchers](cut-off-watcher-counts-as-dead.md). A watcher that got SIGTERM was given up after 15 s, though nobody brought its chips.

**Cause.** The evidence that it was not needed was misread in three ways. A new leader knew the chips only of watchers that were already stopped. An offer of just a coverage made it forget them. And a chip that was said to be missing counted as brought by another.

**Fix.** The voters keep each watcher's chips as of its last finished offer, and a coverage does not replace them. Only a chip that has really come retires it. An exposure that awaits none of its chips goes without it.

**Cost.** The voters write their list again whenever a watcher's chips differ from one exposure to the next.

**Test.** `DeadlineSimulationTest.itsChipsOutlastALeaderAndHoldEachExposureThatDoesNotSayThatTheyAreMissing`, `itsChipsHoldAnExposureThatSaysOfOnlySomeThatTheyAreMissing` and `itsChipsAlsoOutlastAnOfferOfCoverageAlone`.
