# Three stops that no test had shown

Reviews and one upgrade test had left three notes.

- **A run that cannot be mapped did not open.** The mapping only carries advice to the kernel. Now a failure to map is logged once, and the file is
  read without advice. `ReadAheadTest.aFileThatCannotBeMappedGoesWithoutAdvice` shows it.
- **A node once vanished during a backup.** It left no trace, and has not been seen again. It is open, and has no test.
- **Closing Ratis can deadlock.** The node then stops itself after a minute, since a second Ratis must never start on a folder that the first may still write.
  Nothing is lost, and a service manager starts it again. We have no way to bring it about, so it is open too.
