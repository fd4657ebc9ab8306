# A sound daily backup is refused after a fork and many changes of topics

**Open.** Nothing is lost, and a new folder takes the backup.

**Found by** an independent test of [the fix for dropped declarations](backup-drops-a-declaration-its-source-lacks.md), which brought it in. That bug was worse, so the fix stays.

**How it shows.** Back up, restore that very folder, and make a topic with a watchlist of 10,000 rows anew five times. The next backup says that the folder holds a declaration which its source lacks.

**Cause.** A survey keeps 512 KiB of replaced declarations. Across a fork, `Divergence` cannot tell one that was forgotten from one that was lost, and refuses in doubt.

**Untried.** Let each timeline note how many declarations it kept. That is exact for forks under 5.1, and changes the log. Passing over topics in doubt is simpler, but would drop the only copy of one that really was lost.

**Test.** `DivergenceTest.norOfAPastThatAForkKeptAndItHasSinceForgotten` is expected to fail.

**Beside it,** `repeated-topic-still-refuses-the-backup`: the manual said that repeating a lost declaration lets the backup go on. A topic that is made again has other offsets, and a group another token, so neither is the one that the folder holds. The manual now says to use a new folder for those.
