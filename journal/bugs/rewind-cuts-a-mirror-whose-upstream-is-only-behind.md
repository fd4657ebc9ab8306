# A rewind cut a mirror whose upstream was only behind

**Found by** an independent test of caches and mirrors, 200 ms from a cluster that took ten exposures a second. The mirror went from 140 to 46.

The cause, the fix and the test are those of [the same fault beside a restore](rewind-deletes-what-the-upstream-only-lacks.md).
