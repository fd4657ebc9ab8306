# A growing cluster named no problem, before or after it lost a voter

**Found by** an independent test of promotion. It added two nodes to one, waited until `problems` was empty, and destroyed the first. There was no leader for three minutes, and `problems` stayed empty.

**Cause.** `add-node` returns once the new process listens, and the node votes some seconds later. So the log had two voters, and needed both. The third node's line showed that it was not ready, but `problems` did not.
And a node without a leader gave its reason only in `error` and in its own line, with no step to take.

**A wrong guess.** We suspected the guard of keeping a wiped voter out. We grew real clusters from 1 to 3 and from 3 to 5 nodes, with and without zones, and wiped a voter in mid-change.
All five went on, with the saved exposure, within 8 s of the command that started the empty node. The first test had never started it again.

**Why it must wait.** The other voter cannot tell a destroyed node from one that is cut off, and has gone on with the third.

**Fix.** `problems` names a log that survives fewer faults than it will once its new voters count. Without a leader it names the silent voters, and says to start them. The last of two voters names the `go-on` that ends its wait.

**Cost.** None. `status` already exited with 3 and 1 in those states.

**Tests.** `MembershipTest.aThirdNodeThatDoesNotVoteYetIsAProblemAndSoIsTheLossOfAVoterMeanwhile` and `GoOnTest.theLastOfTwoVotersNamesTheOrderThatEndsItsWait`.
