# page-verdict-of-another-night

**Found by** an independent test of the page in a real browser. A past night took tonight's "Alerts are late", "last 2,000" lost exposures after a gap in ids, and a back-dated exposure made its night the latest.

**Cause.** Three guesses: that the status's oldest wait is of the night on show, that ids have no gaps, and that the last id has the latest time.

**Fix.** The oldest wait counts only where its exposure is listed. The last 2,000 and the latest night are each found by bisection, which usually ends at its first request.
The ranking of outbursts still ends with the last exposure's night, as its route promises, so its heading now names that night.

**Cost.** An exposure that was dated far ahead by mistake stays the latest night. Ignoring nights after the browser's date was rejected, since rehearsals use such dates.

**Tests.** In `WebPageClaimsTest`: `aPastNightDoesNotTakeTonightsLateness`, `theLastExposuresReachBackOverAGapInTheirIds`, `theLastExposuresOfAnyRegisterTakeFewRequests`, `aBackDatedExposureDoesNotMakeItsNightTheLatest`.
