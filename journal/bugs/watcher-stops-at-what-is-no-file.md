# watcher-stops-at-what-is-no-file

**Found by** putting forty kinds of litter into a watched folder. A sealed chip that was a link to nothing never met `--chip-deadline`, since hashing it threw. A pipe that was named as a table was opened, to compare it with the cluster, and the watcher hung in silence.

**Fix.** Such a chip is late, as an absent one is. The watcher opens only plain files, and says so of any other.

**Tests.** `ChipDeadlineTest.aChipIsLateUnlessItHasTheBytesOfAWholeSeal` and `WatcherTest.aPipeThatIsNamedAsATableIsNeverOpened`.
