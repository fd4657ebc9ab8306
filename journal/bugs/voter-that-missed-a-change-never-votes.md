# voter-that-missed-a-change-never-votes

**Found by** asking where else [Ratis's rule for votes](go-on-sticks-in-a-grown-cluster.md) could bite, and in the same minutes by an independent test, which showed it on 3.0.0 too. Node 1 is away while node 3 replaces node 0. It returns, and node 2 dies before it has caught up. Nodes 1 and 3 are a sound majority, and never had a leader.

**Cause.** Raft has a voter answer a candidate whatever its own list of voters says. Ratis refuses one that its log does not name. Node 1 could not win either, with the shorter log.

**Fix.** If an unknown candidate has a longer log, the voter puts the request to Ratis in its own name. Ratis then checks the term, the leader and the log as ever, and stores "voted for itself", which after a restart bars every other vote in that term. While it runs, `LentVote` keeps that vote from a second newcomer and from the voter's own candidacy.

Our first version lent each term once, and the test still hung: `Ballots` asks for each vote twice.

**What lost.** Starting again from an empty log, as a voter does that knows none of the others. It would set aside a sound log whenever an election met a change, and that voter could then not lead if the newcomer died too. Faking a heartbeat to raise the term would make Ratis take the candidate for that term's leader.

**Not covered.** Ratis also refuses all votes while its log does not name the voter itself. That needs a newcomer to be cut off between its catching up and the next entry, and a second voter to die before it is back. Restarting the newcomer with an empty `log` folder, or the dead voter's return, should end it. We had only read this. It was later shown, and [fixed](newcomer-stays-mute.md).

**Tests.** `VoterChangeTest.aVoterThatMissedAReplacementElectsTheNewcomer` and `LentVoteTest`.
