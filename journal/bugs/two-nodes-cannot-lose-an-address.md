# two-nodes-cannot-lose-an-address

**Open.** **Found by** an independent test of the runbook. A cluster of two that has lost one address for good has no majority. `add-node`, which the runbook advises, needs one, and so do `go-on` and `backup`.

**Tried.** Giving the lost node another address in `nodes` is no cure: uploads were then acknowledged, but not published. An empty node at the old address did work, in a test of replacing a disk.

**Why it stays.** A fix would let `go-on` proceed with half of the voters and drop the others from the log, or let a node change its address in the log and in the map. The first lets both halves go on at once. Neither is small, and we tried neither.

**Test.** `OperationsEndToEndTest.aClusterOfTwoReplacesANodeWhoseAddressIsGone` is expected to fail.
