# rested-voters-leave-a-sick-leader-in-place

**Open.** **Found by** an independent test of the hand-overs. After five minutes in which all voters failed alike, a leader that nobody could call kept the lead for the 82 s that were watched.

**Cause.** A voter that has given up the lead rests, for up to 16 minutes, so that the lead does not go round. A rest from one duty bars it as the heir for every other.

**Not yet tried.** A rest could bar only a hand-over for the same job, or end once the leader has done that job. Either must keep `theLeadSettlesWhenAllFailAlike` passing.

**Test.** `GivingWayTest.aLeaderThatNobodyCanCallHandsOverAfterASpellInWhichAllFailedAlike` is expected to fail.
