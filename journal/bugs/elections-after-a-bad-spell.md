# A voter's long election timeouts slowed later failovers

**Found by** a review of the log.

**Cause.** After six elections without a leader, a voter restarts its log with timeouts of up to 6 s. Ratis fixes its timeouts when it starts. Among three voters `ElectionTimer` stands in for Ratis's timer, but among five it did not.

**Fix.** `ElectionTimer` runs on every voter that has the long timeouts. With four such followers, a leader that was cut off was replaced in 1.9 to 6.5 s before, and in 0.71 to 0.76 s after, in eight runs each.
The long timeouts remain for an election that fails, which is what they are for.

**What lost.**

- Another restart of the log. The voters that need the long timeouts are those beside a slow disk, where the next election would fail again, and several restarts at once would cost a sound cluster its majority.
- Lengthening only Ratis's timeout for a first election, which it drops by itself. It drops it as soon as the voter grants a vote, which is too early.

The pre-vote that Ratis skips in each round of a forced election, and the 0.8 s of silence after which a leader is replaced, stay as they are.

**Test.** `LeadershipTest.aVoterWithLongTimeoutsDoesNotWaitForThemOnceItHasHadALeader`. It replaces one that read Ratis's setting, and so demanded the restart.
