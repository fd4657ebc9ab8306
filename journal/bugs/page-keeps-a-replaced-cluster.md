# page-keeps-a-replaced-cluster

**Found by** an independent test of the page in a real browser. With a new cluster on the same port, the old exposures and verdict stayed, under "healthy".

**Cause.** Every view keeps what it has read, by ids that a new cluster uses again.

**Fix.** The page remembers the last published exposure, reads it again with each status, and loads anew if it is gone or differs, even in its wait alone. A cluster's id in the status was rejected: a mirror has none, and it would miss a survey that was rewound.

**Cost.** One more small request a second from each visible page.

**Tests.** In `WebPageClaimsTest`: `anotherClusterAtTheSameAddressReplacesAllThatWasShown`.
