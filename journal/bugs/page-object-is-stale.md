# page-object-is-stale

**Found by** an independent test of the page in a real browser. An open object disagreed with its downloads, and `?alert=NEWER` showed an older alert without a word.

**Cause.** The object was fetched once, and an alert that it lacked fell back to the latest.

**Fix.** It is fetched again for each new exposure, and its heading names the last one. An unknown alert causes a fetch, and is then said to be unknown. A search says when it was made.

**Cost.** One look-up for each exposure, while the tab is visible.

**Tests.** In `WebPageClaimsTest`: `anOpenObjectFollowsItsField`, `theAlertInTheAddressIsShownOrSaidToBeUnknown`.
