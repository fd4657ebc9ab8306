# manifest-time-ignores-the-surveys-scale

**Found by** an independent test of input files. Under `mjd=UTC`, a manifest's `mjd` was saved 37 s early, or refused for disagreeing with the same number in its table.

**Cause.** The line was handled as a time in a path, which is TAI.

**Fix.** It has the scale of a bare column, from `Mapping.timeScale`. A line that agrees with its table's converted time as it stands is taken for TAI, since 5.0 demanded just that. A resend is also tried [as release 5.0 read it](../claims-and-plain-remarks.md#resends).

**Cost.** `seal --mjd` writes that line, so it has the survey's scale too. A survey that states UTC, and gives timeless tables a line in TAI, must change one of the two.

**Test.** `UnitsEndToEndTest.aManifestsTimeHasTheSurveysScaleUnlessItsTableShowsThatItIsTai`.
