# restore-moves-kafka-port

**Found by** an independent test of the operator's commands. After `add-node` and a restore, the embedded broker was ten ports further up.

**Cause.** Its port follows the last founder, and a restore makes every node a founder.

**Fix.** Such a restore writes the old port into `kafka-port`.

**Test.** `FolderStatesTest.aRestoreLeavesTheEmbeddedBrokerOnItsPort`.
