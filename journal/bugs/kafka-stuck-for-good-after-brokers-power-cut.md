# Kafka stopped for good after a power cut of the brokers

**Found by** a recorded fault run on stock brokers.

**How it showed.** The brokers came back sound, and every take-over ended with "topic 'skytile-positions' cannot be read to its end".

**Cause.** That topic syncs its writes, and the brokers' own log of transactions does not. The cut kept a position's record, and lost all memory of its producer. The next fence got a new producer id,
so nothing ever ended the old transaction, and a reader of committed records stops before it.

**Fix.** When the reading stalls, the publisher aborts any open transaction there whose producer no coordinator knows. Reading uncommitted records lost on paper: it would take another cluster's aborted claim for a position.

**Cost.** The stall's 15 s, once. Aborting needs `Alter` on the cluster. Without it the publisher halts, and names the command that ends the transaction.

**Since then** the publisher has [given up transactions](../kafka-one-writer.md), and this fix has gone with them.
`StandbyTest.aTransactionThatAnEarlierReleaseLeftOpenHidesNothingAndDelaysNobody` shows that no open one matters.
