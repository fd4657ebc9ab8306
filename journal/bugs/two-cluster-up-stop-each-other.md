# two-cluster-up-stop-each-other

**Found by** an independent test of recovery. Two `cluster up` at once left no node running, and in a new folder two cluster ids.

**Cause.** Nothing locked the folder. Each lost the race for some node, and its clean-up stopped whatever the pid files named.

**Fix.** `cluster up`, `load` and `restore` take turns by a lock in the folder. A clean-up stops only its own children. `start-node` and `down` do not wait for the lock, since a start may be waiting for them.

**Test.** `FolderTurnsEndToEndTest.twoStartsAtOnceGiveOneRunningCluster`.
