# page-search-swaps-labels

**Found by** an independent test of the page in a real browser. `Dec = 55.5745, RA = 85.3925` was searched the other way round, and `83,63 22,01` elsewhere.

**Cause.** Labels were deleted before the numbers were read, and a comma might stand anywhere.

**Fix.** Labels give the order, and the place where the two angles part. A comma inside an angle, or one that could be a decimal comma, is refused. `RA=12:21:36 Dec=55` and `12:21:34 55` had been cut in the middle too: the first is now read, and the second refused.

**Tests.** In `WebPageClaimsTest`: `labelsAreObeyedAndDecimalCommasRefused`.
