# Two removals at once left a removed node in `cluster.json`

**Found by** an independent test of the operator's tools.

**Cause.** Each `remove-node` listed the folder's nodes, and wrote that list without its own. Neither took the folder's lock, so the later write could bring the other's node back.

**Fix.** Adding and removing change the folder under its lock. It is held only for those writes, so the drains still overlap.

**Test.** `FolderStatesTest.theMembersChangeOnlyUnderTheFoldersLock`. It shows that both take the lock, and does not run the race.
