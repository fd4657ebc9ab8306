# After a snapshot of the brokers, a topic was filled again with the wrong filter

**Found by** an independent test of the publisher, before 4.1.0's release. The brokers went back to exposure 2, and the filter had been narrowed after exposure 4. Exposures 3 and 4 came back with 444 of their 2,677 alerts, and the topic was called complete.

**Cause.** The snapshot took `skytile-positions` back too. The nodes' copies had the later filters, but were consulted only if the brokers had no position of this release.

**Fix.** Every take-over asks for the copies. One of the same history gives its filters if they go further, and a new filter begins only where that copy ends.

The script still failed after that. The snapshot's position named the node's earlier process, so the leader stood by for 20 s, and copied that position over its own. A standby now keeps the further one.

The same test read a related fault in the code. A position that is on its way during the restore lands with epochs of the future, so each true end seems old. Such a record claims to have read past its own offset, and its epochs are now dropped.

Asking only when the filter differs from the stored one lost, since it may have been changed and changed back. Asking only the nodes that were heard lately lost, since a leader that has just started has heard none.

**Cost.** A take-over waits up to 1 s for a node that is silent.

**Tests.** `PastTest.filtersThatASnapshotOfTheBrokersLacksComeFromTheCopy`, `aStandbyKeepsItsCopyThroughASnapshot` and `theEpochsOfAPositionThatLandsAfterASnapshotMakeNoEndOld`.
