# go-on-sticks-in-a-grown-cluster

**Found by** an independent test of the runbook. In a cluster whose voters were no longer its founders, one disk was replaced and another voter had rebooted. `go-on` let both in, and no leader came.

**Cause.** A voter that obeyed the order took the voters from the best log that it heard just then. The voter that gave the order answers nobody while it starts Raft. So an empty voter could enter with the founders from its settings, and Ratis votes only for those that its own log names.

**Fix.** It takes the voters from the order. Looking for the same mistake found [a voter that had missed a replacement](voter-that-missed-a-change-never-votes.md).

**Test.** `GuardTest.anEmptyVoterThatHearsNobodyTakesTheVotersFromTheOrder`.
