# A mirror listed a range of time short

`mirror-lists-a-short-range-of-time`. **Found by** an independent test of mirrors.

**How it showed.** A mirror had just been cut off, and the cluster saved an exposure with an earlier time than the last. `/v1/exposures?untilMjd=` lacked it, and had no `Skytile-Stale` for 15 s.

**Cause.** Any exposure past that time spared the mirror its check with the cluster.

**Fix.** That holds only for an answer that is marked as stale, so that a lone mirror still shows its past nights.

**Cost.** Each such list takes a ready mirror a round trip to its cluster.

**Test.** `MirrorRoutesTest.onlyAStaleAnswerEndsAtATimeWithoutAskingTheCluster`.
