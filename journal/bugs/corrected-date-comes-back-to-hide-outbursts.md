# A corrected date comes back to hide outbursts

`corrected-date-comes-back-to-hide-outbursts`. **Found by** an independent test of [the fix for late exposures](late-exposure-hides-tonights-outbursts.md), which caused it. No release had it.

One exposure had the wrong month, and was withdrawn. A week of right ones followed. After three cloudy nights, or one late exposure, `/v1/outbursts` counted back from the wrong date, and listed nothing.

**Cause.** `LatestNight` passed over a night in the future only while the very last exposure was of the past three nights. It also counted withdrawn exposures.

**Fix.** A wholly withdrawn exposure no longer counts. A night in the future is judged by all that was saved since. It is passed over if that has:

- an exposure of the past three nights;
- one from the night that the survey had reached until tonight, if the survey had no earlier night in the future; or
- two such nights, which covers a mistake that lasted.

**What lost.** To pass over the future whenever the last exposure is in the past. A simulated survey that has run through today's date would then lose its latest nights to each late exposure.

**Cost.** Up to about 60 more reads of the register for a request, while a future night exists and the last exposure is in the past. A wrong date that the clock has passed, or one in a simulated survey, looks just like a right one that late exposures followed. It counts until it is withdrawn or overtaken.

**Test.** The last ten cases of `OutburstSearchTest.theNightsEndWithTheLatestThatIsNoMistake`.
