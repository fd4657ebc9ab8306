# A founder's change of role changed what the cluster was founded with

**Found by** an independent test of the operator's commands, whose script was not kept. We read every count of nodes, and found this way to its result.

**How it showed.** `add-node` gave a founder's address the other role. The settings then described another founding. Three founders became two, so the cluster could shrink to two copies. A stream-only founder that came back with tiles raised the floor, and either changed the first voters. A single founder could not come back as stream-only at all.

**Cause.** [`add-node` writes roles into the plan](restore-forgets-added-node.md), and the founders were read from the same list.

**Fix.** When it changes a founder's role, `add-node` first writes the founding roles to `stream-only-founders`. A restore founds with the roles of the day, and drops that key. A new id for the address was the other way, but the plan cannot list an address twice among its members.

**Cost.** One more key that is written for the operator. 3.0.0 does not know it, so change a founder's role only after the upgrade.

**Test.** `FolderStatesTest.aFounderThatChangesItsRoleChangesNeitherTheFirstMapNorTheFewestReplicas`, of which all five cases failed before.
