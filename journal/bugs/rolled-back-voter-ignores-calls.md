# A rolled-back first node ignored the voters that called it

**Found by** an independent test of saving, as `rolled-back-voter-ignores-calls`. Behind a firewall that let calls in and none out, it went on acknowledging a second history.

**Cause and fix.** It used a caller's standing only to learn an address. [Every standing now counts](rolled-back-voter-leads-again.md).

**The same mistake elsewhere.** If the other voters have a leader, none of them asks anything, and the lone voter gets only Raft's calls. It refused those as of another history, and went on leading. A leader's call now counts as a sighting of a log that has an entry of that term. The call of another cluster does not, or an old cluster could stop one that was restored at its addresses.

**Tests.** `RivalHistoriesTest.aLoneVoterThatCannotCallOutStopsWhenARivalAsks` and `orWhenTheirLeaderCalls`. Both fail with 5.0.0's guard.
