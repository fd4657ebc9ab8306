# Three stops that no test had shown

Reviews and one upgrade test had left three notes.

- **A run that cannot be mapped did not open.** The mapping only carries advice to the kernel. Now a failure to map is logged once, and the file is
  read without advice. `ReadAheadTest.aFileThatCannotBeMappedGoesWithoutAdvice` shows it.
- **A node once vanished during a backup.** It left no trace, and has not been seen again. It is open, and has no test.
- **Closing Ratis could deadlock.** The node then stopped itself after a minute. That is [fixed](closing-raft-hangs.md).
