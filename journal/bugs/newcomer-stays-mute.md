# newcomer-stays-mute

**Found by** independent tests that killed, paused and cut off nodes while the voters changed. Three voters take a fourth, which is cut off between its catching up and the entry that promotes it.
The leader dies. The other three are a sound majority of the four, and never had a leader. The same followed when a newcomer or a leaving voter restarted within a change, and
when a leaving voter merely ran on. [An earlier entry](voter-that-missed-a-change-never-votes.md) had foreseen the first case.

**Cause.** Raft has every server answer a candidate, whatever its own log says of the voters. Ratis leaves a server in the state `STARTING`, where it refuses votes and never stands, unless its log names it
among both the old and the new voters. Only a leader's call ends that. And a running voter that falls due to stand while it is leaving closes itself, and so came back in that state.

**Fix.** One rule, in `Eligibility`: a node that the guard has let in always votes, and stands only while its log names it among the newest voters. Ratis has no public call to leave `STARTING`, so `RatisInternals` uses reflection.
Standing is held back with Ratis's own pause of elections. Ratis runs only after the guard's verdict, and each vote still passes the check of the commit bound, so an empty or old disk votes no sooner than before.

The same mistake was in the lent vote. It was put to Ratis in the voter's own name, which fails if the log does not name the voter. So a newcomer that missed its promotion could not elect a later newcomer.
It now borrows a name that the log has, and refuses every other candidate in that term. A candidate that the voter knows only as leaving is lent the vote too, since that change may have been undone.

**What lost.** Starting as a peer only after a restart leaves the newcomer mute that never restarted. Restarting the log whenever it is `STARTING` and has no leader needs a timeout, and a leaving voter would close itself again at each election.

**Cost.** A private method of Ratis is called by name. Every test that adds a voter fails if a later release renames it.

**Tests.** In `VoterChangeTest`: `aNewcomerThatMissedItsPromotionVotes`, `aNewcomerThatMissedItsPromotionElectsALaterNewcomer`, `aNewcomerThatRestartsWithinItsChangeStands` and `aVoterThatIsLeavingVotesUntilTheChangeIsOver`. Each had no leader for its whole minute before.
`aMajorityGoesOnWhereverInAChangeItsLeaderDies` draws the change, what reaches each node, and who restarts. One of eight seeds failed before, and 40 passed after.
