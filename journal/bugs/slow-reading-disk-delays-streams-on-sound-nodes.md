# One replica's slow disk delays the streams of sound nodes

**Fixed. Found by** an independent test of [the fix for slow links](slow-replica-delays-streams-on-sound-nodes.md). Each read on one of five nodes took 50 or 80 ms. A reader on another node waited 16 to 31 s for a backlog, against 7 to 9 s. In three runs on shared cores it waited over a minute.

**Cause.** A replica that is slow before it answers was passed over only if one call took 2 s, or 15 s for a stream that is behind.

**Fix.** A node times its own reads (`ReadTimes`). Whoever has waited 0.12 s for it sends a ping anyway, and the answer now says whether the last 128 or so took over 10 ms on average.
If so, the caller asks the next replica as well, and first for 10 s. A node of 4.0 skips the ping's new component and answers as before, so no feature level is needed.

With the tester's script on four cores, the worst wait fell from 15 and 17 s to 7 and 6 s.

| option | verdict |
| --- | --- |
| The caller races a second replica now and then, and remembers who won | Not built. It would cover any cause of slowness. But a busy owner would lose races too, and its rival would then walk its histories and read its cold fields again |
| Say it in the heartbeat | Not built. It needs two messages changed, and a node could not learn it during an election |
| Let any ping answer false | A wrong guess. The leader counts the pings that answer true, so a slow disk would have looked like a lost majority |

**Cost.** Two readings of the clock for each read, which we did not time. Where every disk takes about 10 ms, callers may change replicas often. A replica that is slow for another reason is still passed over only after 2 or 15 s.

**Tests.** `ReadTimesTest`, and `ReplicaCallsTest.aReplicaWhoseSlowDiskAnswersEachCallJustInTimeIsPassedOver`. That is the former expected failure with the same times and bound.
Its slow replica had no disk, and now spends its second on twenty reads.
