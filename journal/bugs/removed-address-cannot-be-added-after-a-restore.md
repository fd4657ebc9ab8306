# removed-address-cannot-be-added-after-a-restore

**Found by** an independent test of `add-node` after a restore. A repaired machine could never be added at its old address.

**Cause.** A listed address kept its id, and the restore had written that id into `removed-nodes`.

**Fix.** Such an address gets a new id. Taking the old one out of `removed-nodes` would have made it a founder, and changed the first map.

**Test.** `FolderStatesTest.anAddressThatWasRemovedBeforeARestoreIsAddedAsANewNode`.
