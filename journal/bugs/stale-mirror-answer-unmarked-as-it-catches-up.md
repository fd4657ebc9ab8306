# stale-mirror-answer-unmarked-as-it-catches-up

**Found by** an independent test of [the mark on stale answers](python-look-ups-hide-a-stale-mirror.md). In four of eight catch-ups, a light curve that lacked an exposure of 18 s before had no mark, so Python gave no warning.

**Cause.** The mirror noted its exposure before it made the answer, and asked whether it was behind afterwards.

**Fix.** Both are taken together, before the answer.

**Still open.** After the fix, an independent test on overloaded cores saw it in one of six catch-ups. We do not know why.

**Cost.** An answer for which the mirror caught up is marked though it is whole, and Python asks its other URLs.

**Test.** `MirrorRoutesTest.anAnswerIsStaleThoughTheMirrorCatchesUpWhileItIsMade`.
