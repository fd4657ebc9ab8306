# Far mirrors in a chain fell minutes behind

`far-mirror-falls-behind`. It showed again on 5.0.0; [the last part](#again-on-500) has that. It was first **fixed** at the third attempt, by [one request and one commit for many shards](../copying-runs.md). In one run of the same chain, on eight very busy cores
and with proxies that delayed each request, the longest wait was 39 s. So a gap can still miss one of the short times in which both mirrors are up.

**Found by** an independent test of mirrors: two in a chain, 150 ms apart, each away for 10 s in every 40, with 256 shards and a cluster that keeps no files.

**How it showed.** An exposure waited 135 s at the second mirror.

**Cause.** Both mirrors ran together for about 4 s at a time, and a gap of any size took 13 s or more to fill. It costs two small pages of each shard, and three things held those back.
The upstream rested after each, twelve shards went at a time, and each asked for everything up to the present, which the first mirror lacked after its own absence.

**The first attempt.** A mirror asks only for its first gap. If that is small, up to 64 shards go at once. The first 10 ms of a page earn no rest.

| on four shared cores | shards a second | longest wait, in each run |
| --- | --- | --- |
| before | about 19 | 134 s, 135 s |
| the first gap alone, and no rest for small pages | 36 | 114 s |
| with 64 at once | 30 to 70 | 38 s, 78 s |
| with the gap cut at its last missing exposure | 35 to 60 | 118 s |
| with no rest after any page of up to 64 KiB, which was not kept | 40 to 60 | 81 s |

The first run with 64 at once passed, and we wrongly took the bug for fixed. A gap takes about as long as both mirrors are up together, and each miss costs another 40 s.
In the last run the four cores were 90 to 98% busy at those times, with a JVM that had just started. More cores were not tried.
What is left is the count of requests and syncs: a fix needs one page, and one commit, for many shards. That is a new route of the feed, which there was no time for.

**A second attempt failed, and none of it was kept.** The proxies logged each request and answer. Every row is one run on four shared cores, and the load fell from run to run, so the rates are rough.

| change | load average at the end | longest wait |
| --- | --- | --- |
| none | 157 | 122 s |
| the upstream's rest counts only the read of the shard, and no visits are asked for after an empty page of curves | 86 | 125 s |
| that rest, a gap begun before the register has caught up, and all data in memory, so that syncs are free | 33 | 121 s |

The time goes to four things:

- **Starts.** After its 10 s away a mirror took up to 8 s to reach its upstream, and about 2 s more to ask for a page. An upstream mirror that had just started took 1 to 3 s for a page.
  So the second mirror could copy for 1 to 5 s in every 20, and each kill threw away the shards under way, of which there are up to 64.
- **The node's rest.** A page's turn includes two calls to the leader for digests, and waiting for them earns a rest as work does. Unchanged, the first mirror got to ask for about 230 of a gap's 512 pages in 18 s,
  and they waited up to 8 s. With the turn around the read alone, that gap took 8 to 10 s.
- **Commits.** By the code, a shard costs four syncs for each gap, and two are under the lock of all manifests. With pages answered in 0.17 s, a mirror still did only 50 shards a second. With free syncs it did 75 to 125.
- **Requests.** Every gap touched all 256 shards, so leaving out the visits of untouched ones saved nothing.

We guessed that round trips were the limit. They are not: 64 shards at once allow about 200 a second on this link, which no run reached. Nor is one commit for many shards enough, as the last row shows.
A fix must fill a gap in about 2 s between two processes that have just started. One page and one commit for many shards might do that, but that was not tried.

**Cost.** Strangers' small pages can keep one query thread busy beside an exposure, where they had an eighth of it. What that does to a subscriber's wait was not timed.
Several gaps with files between them are filled one by one. A chain whose mirrors are never up together for as long as a gap takes still waits.

**Test.** `MirrorSimulationTest.aShortGapIsAskedForAloneAndForAllShardsAtOnce` and `CopyTurnsTest.onlyALargePageEarnsARest`.
`MirrorSimulationTest.aGapOfAFewDetectionsDoesNotCostARequestForEachShard` counts the requests.

## Again on 5.0.0

A check of the release waited 118 and 136 s, where 4.1.0 took 16 to 19. We ran the same script on fewer and fewer cores, with every request logged. The node, both mirrors and the telescope share them.

| the longest wait, s | 4 cores | 2 cores | 1 core |
| --- | --- | --- | --- |
| 4.1.0 | 16 | 17 | 133 |
| 5.0.0 | 15 | 35, 33 | 132 |
| with no rests in a short copy, and a quicker first JVM | | | 145, 139 |
| and a cache of the mirror's classes | | 15, 15 | 131, 129 |

**Cause.** The script starts one mirror 10 s before it kills the other. So a start and two copies must fit into 10 s, and each miss costs 20 s more. Both releases only just fit, and 5.0.0 starts about 0.3 s later. This is a miss of 5.0.0 on two cores:

| step | s |
| --- | --- |
| the first mirror starts, in two JVMs | 3.6 |
| it hears the news, and copies the register | 1.8 |
| the node gives five offers, and rests after each | 1.4 |
| the first mirror gives five offers, which are slow since it has just started, and rests seven times as long after each | 3.1, until the kill |

**Fix.**

- Public copies rest only once their recent pages have taken 2 s in all (`ShortCopies`). A long copy rests as before.
- The build leaves the JDK's cache of the classes that a mirror's start loads. The JVM that only reads the options uses that of `ingest`.

| a start on two cores, in four runs | s | core-seconds |
| --- | --- | --- |
| 4.1.0 | 2.3 to 2.7 | 3.7 to 4.3 |
| 5.0.0 | 2.3 to 3.2 | 3.9 to 4.9 |
| with the first JVM's cache | 2.2 to 2.4 | 3.4 to 3.7 |
| with both caches | 1.3 to 1.5 | 2.0 to 2.2 |

An archive of classes in place of the AOT cache was 0.15 s slower. We first let a lull of 10 s renew the 2 s, but any mirror that polls for a small file would have prevented the lull.

**What stays.** On one core the script still fails. A start there takes 4.5 s, and the feed's handlers, which give way to all other threads, then wait for seconds behind three JVMs' compilers.

**Cost.** The build is 55 MB larger. The first 2 s of a long copy may keep one query thread busy beside an exposure.

**Tests.** `CopyTurnsTest.aShortCopyNeverRestsAndALongOneDoes` and `test_launcher.py`.
