# rsync-stopped-once-saves-a-stale-chip

**Found by** an independent test of the watcher, with a plain `rsync -a` in a loop. After a run that was stopped midway, the watcher saved `e9` with a chip that an earlier run had copied half written.

**Cause.** [A rule](rsync-doubted-e9-waits-for-e90.md) let a doubted `e9` go once two later runs had each "ended" by filling a subfolder. rsync enters `e9` after `e10` to `e89`, so a run that is stopped
just before the stale chip looks like one that ended. The rule also counted subfolders, not runs: `stat` shows that one run can give several of them the same time of change, and each of those passes for its end.

**Fix.** The rule is gone. Only what rsync does in the subfolder, or after it, shows that it has been through.

**What lost.** Asking for more runs, or for a gap between them. A link that fails at the same large file each time passes any count.

**Cost.** A whole `e9` waits for `e90` or a `touch` again.

**Test.** `RsyncTest.runsThatAreStoppedJustBeforeAStaleChipShowNothing`. With one or two subfolders in a run it failed under the rule. With ten, where only equal times can fool the rule, it failed once in about 25 tries.
