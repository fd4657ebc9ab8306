# go-on-passes-over-a-starting-voter

**Found by** `RandomFaultsTest`, which lost an acknowledged entry on a seed beyond the suite's own. The cause was then read from the code.

**How it showed.** `go-on` went on from the best log among those that reported, and a voter with a longer log, which was running all the while, gave it up.

**Cause.** A voter gives no report while it reads its folder, while it is being let in, and while its disk is slow. The order took that for the silence of a dead machine. The operator had accepted the loss of what the dead alone hold, and could see that this one ran.

**Fix.** The order pings each node as it asks for the reports. If one answers the ping and gives no report, the answer is 503 and nothing is done. The command asks again until `--wait` is over. A ping needs no new message, so it works beside 3.0.0.

**Cost.** A node whose log's disk hangs for good must be stopped before `go-on`. The refusal says so.

**Test.** `GoOnTest.itPassesOverNoVoterThatRuns`.
