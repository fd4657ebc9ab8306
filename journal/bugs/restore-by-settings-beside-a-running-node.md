# restore-by-settings-beside-a-running-node

**Found by** an independent test of [the fix for `--dir`](restore-beside-a-running-node.md). With a running node's data folder deleted, `restore --settings` said "Restored", the old process wrote into the new folder, and the node would not start.

**Cause.** Only `--dir` looked at the process.

**Fix.** `restore` and `load` with `--settings` do too, before they write anything.

**Test.** `FolderStatesTest.aWipedNodeThatStillRunsIsNotRestored`.
