# With its position gone, a topic got expired alerts again

**Found by** an audit of the journal, which saw that [the proof of this limit](kafka-tombstone-stops-the-publisher.md) counted only what the brokers hold.

**Cause.** Outside `skytile-positions`, a position lived only in the leader's memory. If both went, nothing said what an emptied partition had had.

**Fix.** Every node and mirror [keeps a copy](../kafka-what-a-topic-is-owed.md#the-copy) on its disk. A take-over that finds no position goes on from the furthest, and after a tombstone uses it as a witness.

**Cost.** The file `kafka-positions`, and a request of feature level 3.

**What stays.** A copy can be a second or two behind. If the positions and every folder are lost together, the old limit holds.

**Tests.** `PastTest.theClustersCopyStandsInForPositionsThatAreLostWithoutATrace`, and `PastEndToEndTest`.
