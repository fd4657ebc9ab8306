# A rolled-back first node led alone, once its vote had moved away

**Found by** an independent test of [the fix for such nodes](rolled-back-voter-ignores-calls.md). Node 0 was down until a fourth node had its vote, and then booted on a copy from when it was the only node. Beside three running voters it acknowledged a second exposure 4.

**Cause.** Only calls on the log's port show a log's standing, and those went to voters alone. The calls that node 0 did get were for its shards, and it refused them as of another epoch.

**Fix.** The leader shows its standing to the absent members that do not vote, one at a time and in turn, at most five times a second. It does not learn their addresses for the log, or each later entry of that voter would wait for their silence.
Taking any call of another epoch as a sign was simpler, but such calls are ordinary after each restart, and carry nothing by which to judge them.

**Tests.** `RivalHistoriesTest.orWhenALeaderShowsItsLogAfterTheVoteHasMovedAway`, and `MembershipTest.theLeaderShowsItsLogToEachAbsentMemberWithoutAVote`.
