# two-nodes-cannot-lose-an-address

**Found by** an independent test of the runbook. A cluster of two that has lost one address for good has no majority. `add-node`, which the runbook advises, needs one, and so do `go-on` and `backup`.

**Tried.** Giving the lost node another address in `nodes` is no cure: uploads were then acknowledged, but not published. An empty node at the old address did work, in a test of replacing a disk.

**Options.** A node could change its address in the log and in the map. But if the old machine returned, two processes would vote under one id, and nothing would fence either. Or `go-on` could proceed with half of the voters, which lets both halves go on at once.

**Fix.** The second, for two voters only, now that the operator must name the node that is given up. Two voters commit nothing without each other, so the survivor's whole log has everything. It writes the entry that drops the other into its own log, since no leader could. If both are given that order, their breaks make rivals of them, as for any two histories.
It is refused if the survivor's log is damaged or short of its commit bound, or if a third node is silent, since the folder may be from before the cluster grew.

The ledger's voters stay two, so an exposure file still needs two disks, and uploads wait for `add-node`. The command and `status` say so.
The first version [still saved small uploads](half-of-two-acknowledged-on-one-disk.md).

**Tests.** `GoOnTest.theLastOfTwoGoesOnAloneAndTheOtherMayComeBack`, `butNotWhileAThirdNodeIsSilent`, and `OperationsEndToEndTest.aClusterOfTwoReplacesANodeWhoseAddressIsGone`.
