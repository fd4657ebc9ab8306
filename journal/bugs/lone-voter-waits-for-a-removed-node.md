# lone-voter-waits-for-a-removed-node

**Found by** two independent tests of the fix for [an old copy of the first node](old-copy-of-first-node-leads-alone.md), which caused it. A single node that had moved twice waited, after a reboot, for the first machine.

**Cause.** Every node that the settings list is a witness until the roster says that it has gone. The roster said so only of nodes that this one had once seen in a map.

**Fix.** It also says so of each listed node that the map lacks and whose id is below the map's last. Ids are given in order, so such a node has left.

**Rejected.** Striking every listed node that the map lacks would strike one that is about to join, and an old copy of that roster would then lead alone.

**What it leaves.** A node that was emptied after a higher id had left still counts that one, and needs one `go-on` if it is ever the only voter.

**Test.** `RivalHistoriesTest.aNodeThatLeftBeforeThisOneJoinedIsNoWitness`.
