# A leader was blamed for a file that every voter had lost

**Found by** `ExposureFilesTest.aLostFileStopsPublishingUntilItIsSentAgain`, once unrelated changes had shifted the simulation's random draws. Five seconds after the file was sent again, a sound node was still not `reachable`.

**Cause.** A leader fails at the duty to publish when nothing moves for 12 s, unless a shard is dead. A lost file was no excuse. So the leader handed over for nothing and rested for a minute, and the status blamed it.
The test had passed only while that rest happened to end before its check.

**Fix.** The wait is also excused while every voter reports that it lacks the rows that must be decided next. The list of unobtainable files could not serve, since a file enters it only after 30 s.

**Test.** That test is unchanged. `ExposureFilesTest.noLeaderIsBlamedForAFileThatAllHaveLost` watches five minutes, and fails without the fix.
