# "1 nodes cannot hold 3 replicas"

**Found by** an independent test of removing nodes. A cluster that had grown from one node may shrink to two, so the message asked for a node too many.

**Cause.** It printed the replicas in force, and the rule had come to use a floor of its own.

**Fix.** It names how many nodes would be left, and the floor.

**Test.** `ResizingTest.aClusterThatGrowsFromOneNodeGetsThreeReplicas`.
