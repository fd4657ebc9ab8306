# page-raw-failures

**Found by** an independent test of the page in a real browser. The page showed a Java class's name or "signal timed out", offered nodes that were away, and its ranking stood still after an outage.

**Cause.** Messages were shown as they came. Links were sorted by state, but not filtered. The ranking rests for as long as its turn took, which included time spent blocked.

**Fix.** The browser's failures get the page's own sentences, and a class's name becomes words. Nodes that the majority last knew to be away are not offered. A node without a majority cannot tell dead peers from a cut, so it offers them and says so. A rest lasts 5 s at most.

**Tests.** In `WebPageClaimsTest`: `failuresAreToldInPlainWords`, `aNodeThatWasAwayIsNotOffered`. `OutburstSearchTest.aTurnThatWasBlockedForMinutesIsFollowedByAShortRest`.
