# Three stops that no test had shown

Reviews and one upgrade test had left three notes.

- **A run that cannot be mapped did not open.** The mapping only carries advice to the kernel. Now a failure to map is logged once, and the file is
  read without advice. `ReadAheadTest.aFileThatCannotBeMappedGoesWithoutAdvice` shows it.
- **A node once vanished during a backup.** It left no trace, and has not been seen again. Its cause is unknown, because nothing recorded its exit status. The launcher now adds
  that to the node's log, so a kill by the kernel reads 137. `ExitStatusTest` shows it. The nodes that `cluster up` leaves behind [have it too](node-vanished-in-backup.md).
- **Closing Ratis could deadlock.** The node then stopped itself after a minute. That is [fixed](closing-raft-hangs.md).
