# A voter keeps its long election timeouts

**Found by** a review of the log. It is open.

After six elections without a leader, a voter restarts its log with timeouts of up to 6 s, and keeps them until that log next restarts. Among five voters it may
then be slow to stand. Among three, `ElectionTimer` stands in for Ratis's timer.

Ratis fixes its timeouts when it starts, so taking the short ones back means another restart of the log. The voters that need the long ones are those beside a slow disk, where a restart
takes minutes and the next election would fail again. We left it: it costs seconds, and never an answer. For the same reason we left the pre-vote that Ratis skips in each round of a
forced election, and the 0.8 s of silence after which a leader is replaced.

**Test.** `LeadershipTest.aVoterTakesItsShortTimeoutsBackOnceThereIsALeader` is expected to fail.
