# A sound daily backup is refused after a fork and many changes of topics

`sound-backup-refused-after-topics-are-remade`. **Found by** an independent test of [the fix for dropped declarations](backup-drops-a-declaration-its-source-lacks.md), which brought it in.

**How it shows.** Back up, restore that very folder, and make a topic with a watchlist of 10,000 rows anew five times. The next backup says that the folder holds a declaration which its source lacks.

**Cause.** A survey keeps 512 KiB of replaced declarations. Across a fork, `Divergence` cannot tell one that was forgotten from one that was lost, and refuses in doubt.

**Fix.** A timeline that begins under 5.1 notes the number of the last declaration that it kept. What every fork since the folder's timeline has kept is no longer in doubt. Passing over topics in doubt would be simpler, but would drop the only copy of one that really was lost.

**Cost.** A field in each timeline, in the log, the feed and backups, which 5.0.0 skips. Across a fork under 5.0.0, or one that a mirror first heard of through it, the doubt and the refusal remain.

**Test.** `DivergenceTest.norOfAPastThatAForkKeptAndItHasSinceForgotten`. As an expected failure its fork had no such note, and that case is now asserted to be refused.

**Beside it,** `repeated-topic-still-refuses-the-backup`: the manual said that repeating a lost declaration lets the backup go on. A topic that is made again has other offsets, and a group another token, so neither is the one that the folder holds. The manual now says to use a new folder for those.
