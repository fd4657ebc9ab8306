# idle-watcher-frozen-counts-as-dead

**Found by** an independent test of the roll call. A watcher was frozen between two exposures, and its chips were given up after 20 s, where the manual gives it two minutes more.

**Cause.** Only a waiting request of chips showed that its connection was open.

**Fix.** At first the node vouched for the open connection for two minutes. That went once [no time gave a watcher up any more](cut-off-watcher-counts-as-dead.md).

**Test.** `DeadlineSimulationTest.aWatcherThatIsOnlyCutOffIsStillAwaitedWhenItIsHeardAgain`.
