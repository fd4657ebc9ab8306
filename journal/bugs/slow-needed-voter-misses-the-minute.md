# A slow voter that the majority needs

**Found by** [the fault runs](../fault-tests.md) of an earlier release: 61 s at 5 Mbit/s. The rows were then in the log, so the voter first had to receive all that it had missed.

**Measured again.** Three nodes, each in a network namespace, on a busy machine. One follower's link was capped at 5 Mbit/s each way. After a burst of 48 exposures of 40,000 rows the leader was killed,
and three more of that size and two of 400,000 rows were sent. The larger have 6.6 MB of rows and a decision of 3.0 MB, which are 10.6 s and 4.7 s on that link.

| | worst wait from acknowledgment, s | uploads of the two large ones, s | the lead |
| --- | --- | --- | --- |
| with [the rule for giving way](../judged-by-work.md) as first written, two runs | 24 and 24 | 45 and 12; 43 and 20 | went to the slow node |
| with the fix below, one run | 8, the exposure that the kill caught | 45 and 44 | stayed |

So moving the bytes into files had already mended the reported miss. But the run showed a wait beyond the bytes.

**Cause.** Each file had a limit of 10 s and 2 s a mebibyte, as if it had the link to itself. The early decision travels beside its rows, ran out of time, and began again from the first byte. Below about 4 Mbit/s a large file
could never arrive. And the failure made the leader hand over to the only other voter, which was the slow one.

**Fix.** A file's limit counts all bytes that are on their way to that voter, and doubles after each write that has run out of time, up to eight times.

**What remains** is the floor: a decision must cross the link, at about 7.5 bytes a detection. An upload waits for its rows, at about 17 bytes each, and shares the link with what the slow node's tiles have missed. That is before the acknowledgment.
A tile's last replica on a slow disk was not measured again. Most of that tile's replicas are then away, so the minute is not promised.

**Test.** `GivingWayTest.aDecisionGetsThroughThoughEveryLinkIsTooSlowForItsFirstTry`.
