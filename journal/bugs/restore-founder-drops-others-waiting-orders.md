# The founder's backup won over one with later orders

**Found by** an independent reading of the code, and then shown on 4.0.0 by an independent test of restores.

**How it showed.** Two backups had the same exposures, and a withdrawal came between them. One machine restored the later. The cluster started without a word, and without the withdrawal. A `--last-lost` on some machines went the same way, and a second restore could replace a better first one.

**Cause.** Restores were compared by their exposures alone.

**Fix.** At its first start, each node hands the cluster the orders and the last lost id that it lacks. Stopping the node lost, since the others would go on issuing alerts that ignore the withdrawal. A restore that would drop an order or a `--last-lost` of an earlier one is refused.

**Cost.** One request at a first start. An exposure that is saved before that node starts still lacks the order.

**Test.** `UnlikeLoadsEndToEndTest.theClusterGetsTheOrdersAndTheLastLostIdThatItsFounderLacked`.
