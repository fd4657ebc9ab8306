# Far mirrors in a chain fell minutes behind

**Still open,** though a gap is now filled two to three times as fast.

**Found by** an independent test of mirrors: two in a chain, 150 ms apart, each away for 10 s in every 40, with 256 shards and a cluster that keeps no files.

**How it showed.** An exposure waited 135 s at the second mirror.

**Cause.** Both mirrors ran together for about 4 s at a time, and a gap of any size took 13 s or more to fill. It costs two small pages of each shard, and three things held those back.
The upstream rested after each, twelve shards went at a time, and each asked for everything up to the present, which the first mirror lacked after its own absence.

**Fix.** A mirror asks only for its first gap. If that is small, up to 64 shards go at once. The first 10 ms of a page earn no rest.

| on four shared cores | shards a second | longest wait, in each run |
| --- | --- | --- |
| before | about 19 | 134 s, 135 s |
| the first gap alone, and no rest for small pages | 36 | 114 s |
| with 64 at once | 30 to 70 | 38 s, 78 s |
| with the gap cut at its last missing exposure, as it stands | 35 to 60 | 118 s |
| with no rest after any page of up to 64 KiB, which was not kept | 40 to 60 | 81 s |

The first run with 64 at once passed, and we wrongly took the bug for fixed. A gap takes about as long as both mirrors are up together, and each miss costs another 40 s.
In the last run the four cores were 90 to 98% busy at those times, with a JVM that had just started. More cores were not tried.
What is left is the count of requests and syncs: a fix needs one page, and one commit, for many shards. That is a new route of the feed, which there was no time for.

**Cost.** Strangers' small pages can keep one query thread busy beside an exposure, where they had an eighth of it. What that does to a subscriber's wait was not timed.
Several gaps with files between them are filled one by one. A chain whose mirrors are never up together for as long as a gap takes still waits.

**Test.** `MirrorSimulationTest.aShortGapIsAskedForAloneAndForAllShardsAtOnce` and `CopyTurnsTest.onlyALargePageEarnsARest`.
`MirrorSimulationTest.aGapOfAFewDetectionsDoesNotCostARequestForEachShard` pins what is left, and is expected to fail.
