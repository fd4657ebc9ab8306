# idle-watcher-frozen-counts-as-dead

**Found by** an independent test of the roll call. A watcher was frozen between two exposures, and its chips were given up after 20 s, where the manual gives it two minutes more.

**Cause.** Only a waiting request of chips showed that its connection was open.

**Fix.** The node keeps the connection of the watcher's last report open for two minutes, and tells the leader each second that it is. A watcher that has ended has closed it, and still counts as dead after the deadline and 15 s. Two minutes for all would have stopped the survey that long for each watcher that is shut down.

**Cost.** A new message. Behind a proxy that keeps its connections, a watcher that has ended holds one deadline for the two minutes too.

**Test.** `DeadlineSimulationTest.anIdleWatcherWhoseConnectionIsOpenGetsTwoMinutesMore` for the leader, and `ChipManifestsEndToEndTest.aSilentWatcherHoldsTheDeadlineWhileItsConnectionIsOpen` for the node.
