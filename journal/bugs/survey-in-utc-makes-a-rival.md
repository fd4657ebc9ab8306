# survey-in-utc-makes-a-rival

This is `senders/survey-in-utc-makes-a-rival`. **Fixed.** **Found by** an independent test of senders. Under `units mjd=UTC`, an exposure that was sealed again with other fluxes stopped the watcher.

**Cause.** The watcher read its time without the survey's units, found it 37 s off, and took it for another exposure.

**Fix.** It is another only if its time differs under every statement of units that the survey has had.

**Cost.** None.

**Tests.** `ResendingTest.inASurveyInUtcAnExposureThatIsSealedAgainHoldsNothingUp`.
