# rewind-obeys-a-stale-peer

**Found by** an independent test of [the fix for rewinds](rewind-deletes-what-the-upstream-only-lacks.md), which caused it. Beside a cluster that was only behind, a mirror gave up its last copy on the word of a peer with an abandoned history. In another case such a peer kept a needed rewind from happening (`rewind-does-nothing-beside-a-peer-mirror`).

**Cause.** Where the first upstream had not come so far, the next was asked. One search then mixed several histories.

**Fix.** The first upstream that answers is the judge again. If it is behind, nothing is rewound.

**What it leaves.** A stale mirror that is named first, or is the only one to answer, is still believed.

**Test.** `HttpUpstreamTest.anUpstreamThatIsBehindIsNotOverruledByALaterOne`.
