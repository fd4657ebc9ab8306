# live-watcher-replaces-its-namesake

**Found by** an independent test of [the fix for absent watchers](cut-off-watcher-counts-as-dead.md). Two watchers had one host name and one path, as containers may. One was killed, the other was taken for its successor after 15 s, and two chips were lost.

**Cause.** A run spoke for any other of its name that was away. I had allowed that for a dead run's report that arrives late.

**Fix.** Two of one name that were heard side by side for over 2 s are twins, and nobody speaks for either by its name.

**Cost.** A twin that is killed and restarted holds deadlines until an exposure is whole, or it is skipped.

**Test.** `DeadlineSimulationTest.oneThatRanBesideAWatcherDoesNotSpeakForItThoughTheyHaveOneName`.
