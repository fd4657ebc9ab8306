# Removing a node gave the votes to dead ones

**Found by** an independent test of the store.

**How it showed.** With two of five nodes down, removing a third left three voters, of which two were the dead ones. The working cluster stopped.

**Cause.** The voters that stayed were those with the lowest ids, and only newcomers had to be up.

**Fix.** Among equals, nodes that are up stay. And no change of voters begins unless most of its result is ready, which covers the cases where zones or numbers leave no such choice.

**Cost.** Such a removal waits.

**Test.** `ResizingTest.removingANodeLeavesMostVotesWithNodesThatAreUp`.
