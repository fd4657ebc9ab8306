# restore-forgets-added-node

**Found by** an independent test of the operator's commands. After a restore, a stream-only node held shards, and one of zone c counted as zone a.

**Cause.** `add-node` told only the log, and a restore founds the cluster from the settings.

**Fix.** `add-node` writes the zone and role into `zones` and `stream-only-nodes` of the whole plan. A script's `cluster up --set zones=...` with the founding words still passes, since only the founders are compared. `replan` prints what it will use.

**Not covered.** A backup holds no members, so a node that an earlier release added keeps its options only if that `add-node` is run again.

**Test.** `FolderStatesTest.aRestoreKeepsTheMembersAsAddingAndRemovingLeftThem`.
