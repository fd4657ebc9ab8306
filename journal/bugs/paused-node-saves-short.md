# paused-node-saves-short

**Found by** an independent test of senders. A lone node that was stopped for 11 s saved the exposure on waking, and refused the chips that waited in its sockets.

**Cause.** The deadline compared two readings of the clock, so the node's own stall counted as the senders' silence.

**Fix.** `Deadline` adds up the steps of the leader's review. A gap of over half a second counts nothing, and leaves at least 2 s to go.

**Cost.** A leader that stalls every second saves no exposure short until that ends.

**Test.** `DeadlineSimulationTest.onlySilentWritersAreGivenUp`.
