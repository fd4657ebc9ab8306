# cluster-down-trusts-a-foreign-pid

**Found by** running `cluster down` from another pid namespace. It said that all had stopped, and would have signalled whatever had that number.

**Cause.** The pid file's lock showed that the node ran, but not that the number meant the same here.

**Fix.** The process must have the pid file open. If the file stays locked and no such process is seen for three seconds, the command fails and says why. The wait covers a node that has taken the lock and not yet written its id.

**Test.** `FolderTurnsEndToEndTest.aPidThatIsNotTheNodesIsNeitherSignalledNorTakenForAStop`.
