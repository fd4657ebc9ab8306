# new-leader-forgets-watchers

**Found by** an independent test of the roll call. A watcher and the leader were frozen together, and the next leader saved the exposure without that watcher's chips after 8 s.

**Cause.** The list of watchers was only in the leader's memory.

**Fix.** The leader sends the live watchers to the voters at each change, and every 2 s while there are any. Each keeps them in the file `watchers` of its data folder. A node that begins to lead takes the newest copy among a majority. [The roll call](../roll-call.md#who-remembers-the-watchers) has the other options.

**Cost.** A new message and a small file, both only where a watcher runs. The log is unchanged.

**Test.** `DeadlineSimulationTest.aNewLeaderWaitsForTheWatchersOfTheLast`, after the death of the leader or of every node.
