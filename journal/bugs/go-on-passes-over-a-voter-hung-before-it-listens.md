# go-on-passes-over-a-voter-hung-before-it-listens

**Found by** an independent test of [the fix for a starting voter](go-on-passes-over-a-starting-voter.md). One node's first read of its log folder hung for a minute. `go-on` took it for dead, and gave up two exposures that only it held.

**Cause.** The command gave up whoever was silent. No node can tell hung from dead: a node must read its settings, its key and its folder's label before it can answer anyone. We first concluded that there was no fix. But the operator knows which machine is gone, and was never asked.

**Fix.** `--without` names each node that is given up, and the node that takes the order checks it, before and after its wait. The same holds for lost exposure files, where a silent node counted as having none.
Naming a node that answers is no error, since it loses nothing, and a node may return just as the order is given. The answer lists those that were really given up.

**The same kind.** A failed read stopped `go-on` only if it was of the voter's current log. A voter that is let in while its log does not read keeps that log aside, and `go-on` passed over it. It now counts for as long as the voter is short of its commit bound.

**Tests.** `GoOnTest.norASilentOneThatTheOrderDoesNotName` and `norOneWhoseSetAsideLogFailsToRead`; `ExposureFilesTest.goOnCutsNothingThatASilentVoterMayHoldUntilItIsNamed`.
