# Far mirrors in a chain fell minutes behind

**Found by** an independent test of mirrors: two in a chain, 150 ms apart, each away for 10 s in every 40, with 256 shards and a cluster that keeps no files.

**How it showed.** An exposure waited 135 s at the second mirror.

**Cause.** Both mirrors ran together for about 4 s at a time, and a gap of any size took 13 s or more to fill. It costs two small pages of each shard, and three things held those back.
The upstream rested after each, twelve shards went at a time, and each asked for everything up to the present, which the first mirror lacked after its own absence.

**Fix.** A mirror asks only for its first gap. If that is small, up to 64 shards go at once. The first 10 ms of a page earn no rest.

| on four shared cores, one run each | shards a second | longest wait |
| --- | --- | --- |
| before | about 19 | 135 s |
| the first gap alone, and no rest for small pages | 36 | 114 s |
| with 64 at once | 50 to 70 | 38 s |

**Cost.** Strangers' small pages can keep one query thread busy beside an exposure, where they had an eighth of it. What that does to a subscriber's wait was not timed.
Several gaps with files between them are filled one by one. A chain whose mirrors are never up together for as long as a gap takes still waits.

**Test.** `MirrorSimulationTest.aShortGapIsAskedForAloneAndForAllShardsAtOnce` and `CopyTurnsTest.onlyALargePageEarnsARest`.
