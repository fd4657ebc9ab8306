# refilled-voter-with-lone-log-never-votes

**Found by** an independent test of [the fix for mute voters](newcomer-stays-mute.md). A cluster had grown from one node to three. The leader died while it refilled an emptied voter, and the other two never had a leader. `go-on` did not help. Nothing was lost.

**Cause.** The refilled log held only the first entries, which name the founder alone. A lone voter lends no vote to a candidate that it does not know, since it could lead without votes. That check counted the voters, and did not ask whether the one was this node.

**Fix.** Only a node that is itself the lone voter lends no vote. Any other may not stand with such a log. We tried the founder in the same state too, and it already voted.

**Cost.** None.

**Test.** `VoterChangeTest.aVoterThatIsRefilledOnlyAsFarAsTheLoneFoundersEntriesVotes`.
