# A late exposure hides tonight's outbursts

`late-exposure-hides-tonights-outbursts`. **Found by** an independent test of look-ups. After an exposure of 40 nights ago was saved, `/v1/outbursts?nights=7` no longer listed tonight's star. **It is not fixed.**

**Cause.** `OutburstSearch` counts back from the night of the last published exposure, which need not be the latest night.

**Why it is open.** To count back from the latest time is worse: one exposure dated far ahead by mistake would hide every real night for good, where today's fault ends with the next exposure. A fix needs a rule for such dates, and the answer would have to name its nights, since the web page works them out by today's rule. The manual now gives that rule.

**Test**, expected to fail: `OutburstSearchTest.anOldExposureThatIsSavedLateLeavesTheLastNightsAsTheyWere`.
