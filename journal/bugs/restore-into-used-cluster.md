# restore-into-used-cluster

**Found by** an independent test of the operator's commands. Before its first flush, a cluster that had run accepted a restore, and then did not start.

**Cause.** "Has run" meant "has shard files". For ten minutes or 96 MiB, all that is saved is in the log and the exposure files.

**Fix.** `LogState` is the one account of a log's folder: unfounded, founded or used. Loading, founding and replanning all go by it, and a used log refuses a load.

**Test.** `FolderStatesTest.aClusterThatHasRunIsRefusedBeforeItsFirstFlushAndAfterAWipeAndAReboot`.
