# stale-mirror-answer-unmarked-as-it-catches-up

**Found by** an independent test of [the mark on stale answers](python-look-ups-hide-a-stale-mirror.md). In four of eight catch-ups, a light curve that lacked an exposure of 18 s before had no mark, so Python gave no warning.

**Cause.** The mark described the mirror, and not the answer. At first the mirror asked whether it was behind after it had made the answer, by when it had caught up. The first fix asked before. That left one
catch-up in six on overloaded cores: a mirror may be 14 s behind and ready, then wait 2 s for its tiles, and then take any time over the answer. It is ready before and after, so asking twice would not help either.
We found this second cause by reading and showed it with a manual clock. We did not repeat the overloaded run.

**Fix.** As the answer is sent, the mirror asks about the answer's own exposure: did a quorum read of the last 15 s show that the cluster had no more? It kept those reads already.

**What lost.** A deadline taken at the start, 15 s after the mirror was last complete, would mark every slow answer of an idle survey.

**Tests.** `FreshnessTest`, and `MirrorRoutesTest.anAnswerIsStaleThoughTheMirrorCatchesUpWhileItIsMade`.
