# A node that only rebooted was given up during another's removal

**Found by** a reading of [the fix for a deadlock](dead-node-on-short-disks-deadlocks.md), and shown in the simulation. Five nodes had short disks, and one was being removed. Another was away for two minutes,
and the files of an exposure that it lacked were deleted. That exposure was then on two disks of five.

**Cause.** `Rebalancer.stranded` took every node that the plan leaves out for dead. During a removal the plan leaves out any node after 30 s, which was meant to cost only moves.

**Fix.** The watermark does without a node only if that node is itself being removed, or has been away for `dead-after-seconds`. A disk that keeps failing counts as away here, as it does for the plan.

**Cost.** With two nodes dead and the disks short, uploads can wait until both are removed. `status` says so in that node's line.

**Test.** `ResizingTest.theFilesStayForANodeThatRebootsWhileAnotherWaitsToBeRemoved`.
