# add-node named a node that was there already

**Found by** an independent test of the operator's commands. After a restore, a removed node's address was added again. From then on `add-node` without an address said that a node had joined, and added none.

**Cause.** It took the ports after those of the last node listed, which were another member's, and a listed address keeps its id.

**Fix.** It takes the ports after the highest.

**Test.** `FolderStatesTest.aNodeWithoutAnAddressIsNewThoughTheLastToJoinHasLowPorts`.
