# A node that was added again stayed stream-only

**Found by** an independent test of the operator's commands. A stream-only node was removed, and its address was added again without `--stream-only`. The command succeeded, and the node got no shard.

**Cause.** `add-node` now writes the role into the plan, for a restore's sake. An address keeps its id, and nothing took that id out of `stream-only-nodes`.

**Fix.** An address that is no member takes its role from the command. A member keeps its own when the command is run again.

**Test.** `FolderStatesTest.anAddressThatIsAddedAgainTakesTheRoleThatTheCommandGives`.
