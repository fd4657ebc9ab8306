# Three stops that no test had shown

Reviews and one upgrade test had left three notes.

- **A run that cannot be mapped did not open.** The mapping only carries advice to the kernel. Now a failure to map is logged once, and the file is
  read without advice. `ReadAheadTest.aFileThatCannotBeMappedGoesWithoutAdvice` shows it.
- **A node once vanished during a backup.** It left no trace, and has not been seen again. Its cause is unknown, because nothing recorded its exit status:
  `cluster up` ends long before its nodes, and only a parent learns that. Now a small shell stays as each node's parent, and adds the status to the node's log, so a kill by the kernel
  reads 137. Waiting in the launcher's own JVM would have covered only the demo and the tests. `WatchedProgramTest` shows it.
- **Closing Ratis could deadlock.** The node then stopped itself after a minute. That is [fixed](closing-raft-hangs.md).
