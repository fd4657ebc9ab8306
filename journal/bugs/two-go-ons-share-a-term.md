# A voter from an earlier `go-on` overwrote what was acknowledged after a later one

**Found by** an independent test of recovery.

**How it showed.** Nodes 0 and 1 went on without node 2. Later node 1, on a new disk, and node 2 went on without node 0.
When node 0 came back it won an election, and exposures that were acknowledged since were gone. With no election in
between, the two logs held other entries under the same term and index, and alert ids got other bytes.

**Cause.** `go-on` took the next multiple of 10^9 above the terms that it heard, and a comment claimed that this outranks
every silent voter. The only node that had seen both outages had lost its disk, so both began at 10^9.

**Fix.** Each `go-on` begins at a random term, and has an id that votes and entries are checked against. The
[design](../breaks-in-the-log.md) has the argument, and the options that lost. The returning voter keeps its log as `given-up-S-N`.

**Traps.** A first draft gave up a voter's log whenever an order lacked one of its breaks. Two orders given at once
would then have made every voter give up its log, so an order only adds. The mark has to name the last `go-on` as well: otherwise
a folder that is rolled back in place to before it would be let in on its mark, and refilled by the rival.

**Cost.** If all voters reboot while one is such a rival, they wait for an operator.

**Tests.** `RivalHistoriesTest.aVoterFromAnEarlierGoOnNeverWinsAgainstThoseOfTheLast`, and
`RandomFaultsTest.nothingAcknowledgedSinceTheLastGoOnIsLost`.
