# A late exposure hides tonight's outbursts

`late-exposure-hides-tonights-outbursts`. **Found by** an independent test of look-ups. After an exposure of 40 nights ago was saved, `/v1/outbursts?nights=7` no longer listed tonight's star.

**Cause.** `OutburstSearch` counted back from the night of the last published exposure, which need not be the latest night.

**Fix.** It counts back from the latest night (`LatestNight`), and the answer names that as `lastNight`, which the page shows.

**What lost.** The latest time alone: one exposure dated far ahead by mistake would hide every real night for good. The clock alone: simulated surveys run years ahead of it. So a night is passed over if no other lies within 90 before it, or if it is in the future and the survey went on in real time.

**Cost.** One more read of the register for each request, and about 20 while a later night exists. At first [a mistaken date came back](corrected-date-comes-back-to-hide-outbursts.md) whenever the survey was not observing.

**Tests.** `OutburstSearchTest.anOldExposureThatIsSavedLateLeavesTheLastNightsAsTheyWere` and `theNightsEndWithTheLatestThatIsNoMistake`. That class's model, and `WebPageClaimsTest.aBackDatedExposureDoesNotMakeItsNightTheLatest`, had the old rule as their truth, and now have the latest night.
