# restore-beside-a-running-node

**Found by** an independent test of the operator's tools. It deleted a running node's data folder and ran `restore --dir`, which said "Restored" and changed the cluster's id under the process. In one run of two the old process then wrote into the new log, and the node would not start.

**Cause.** The only check was the lock in the data folder, which had gone with the folder.

**Fix.** Before a wiped cluster is founded again, its nodes' process ids are checked, as they are for a change of settings. Nothing is written before that.

**Test.** `FolderStatesTest.aWipedNodeThatStillRunsIsNotRestored`.
