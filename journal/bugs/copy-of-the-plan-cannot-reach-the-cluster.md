# copy-of-the-plan-cannot-reach-the-cluster

**Found by** an independent test of upkeep. With a kept copy of the plan, `status` and `backup` looked for `ca.pem` in the lost original.

**Cause.** `cluster.json` has its absolute path, and `replan` did not write that file again.

**Fix.** `replan` does, and the commands take the folder's own `secrets/ca.pem`. The path stays absolute, since users' scripts read it.

**Test.** `FolderStatesTest.aCopyOfAPlanUsesItsOwnAuthority`.
