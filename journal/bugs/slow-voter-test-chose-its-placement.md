# The tests of a slow voter chose their placement

**Found by** a reading of the changes to existing tests. When placement changed, `SlowVoterTest` gained a filter that passed over the first seed, and a longer grace in one test.

**Cause.** On that seed two tests fail, and both were wrong.

- One gave the slow node a backlog of twice its memory, on a disk that never flushes. That fits only if it is the last replica of under half of its shards. Here it is of three in six: it dropped the other three, applied 56 of 57 exposures, and stopped at its bound, as it must.
- In the other, the node had fetched all 40 old files before the uploads began, so nothing was left to hold back.

**Fix.** The filter is gone, and the grace is four saves again. The second test keeps its 80 files. The first runs on the first four placements, with a backlog that fills three quarters of the memory with the last replicas' share. Before, that was two thirds.

`RejoinEndToEndTest.aPausedLeaderIsReplacedAndDisksThatTakeNoWritesHeal` now also sends uploads to every node while two disks fail, and none may be saved.

**Both failed again** when other timings moved, and again the tests were wrong. The simulation draws a delay from zero up to its bound, and most draws are short.

- On two placements of twenty, a flush that was meant never to end did. The test then took the node's memory for twice its size. Upkeep now hangs outright.
- Four saves can take less than the one second that an old file, begun before them, may need. The grace is now that second, and twelve saves are watched where eight were.
