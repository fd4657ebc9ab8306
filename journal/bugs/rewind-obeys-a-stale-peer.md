# rewind-obeys-a-stale-peer

**Found by** an independent test of [the fix for rewinds](rewind-deletes-what-the-upstream-only-lacks.md), which caused it. Beside a cluster that was only behind, a mirror gave up its last copy on the word of a peer with an abandoned history. In another case such a peer kept a needed rewind from happening (`rewind-does-nothing-beside-a-peer-mirror`).

**Cause.** Where the first upstream had not come so far, the next was asked. One search then mixed several histories.

**The first fix** made the first upstream that answers the judge again. A stale mirror that was named first, or was the only one to answer, was still believed.

**Fix.** `PresentHistory` takes one upstream for the whole search, and only one that answers a quorum read. That alone is too little for a mirror, which passes the read on whatever it holds.
So a mirror must also have the digest that a quorum's recent word names, and counts only that far.

**Cost.** A rewind needs the cluster to have a majority. Each stale mirror that still reaches the cluster delays it by 4 s.

**Test.** `PresentHistoryTest`.
