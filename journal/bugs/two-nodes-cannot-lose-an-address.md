# two-nodes-cannot-lose-an-address

**Open.** **Found by** an independent test of the runbook. A cluster of two that has lost one address for good has no majority. `add-node`, which the runbook advises, needs one, and so do `go-on` and `backup`.

**Tried.** Giving the lost node another address in `nodes` is no cure: uploads were then acknowledged, but not published. An empty node at the old address did work, in a test of replacing a disk.

There is no test yet.
