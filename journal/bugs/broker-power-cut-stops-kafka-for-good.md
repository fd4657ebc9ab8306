# After a power cut the brokers could not end a transaction

**Found by** an independent test that cut the power of three stock brokers, in two cuts of five. [Syncing the positions](broker-power-cut-skips-alerts.md) had made it likely.

**How it showed.** Every take-over timed out, through restarts of the node and the brokers.

**Cause.** The coordinator's log is not synced, and came back inside an old transaction. The positions' partition had later epochs of that producer, and refused the marker. Kafka then gives up,
and the transactional id can never be fenced or used again.

**Fix.** If a fence times out, the transaction is being ended, and the partition has reached its epoch, the publisher takes the next id in a fixed order. Nothing is stored, so every leader and
a restored cluster find the same one. What the stuck id has left open is aborted, like [a forgotten transaction](kafka-stuck-for-good-after-brokers-power-cut.md).

Not syncing the positions lost: the kernel can still write them back first, and a cut would then lose digests and gaps. The brokers' own topic is not the publisher's to change.

**Cost.** Each later take-over waited 5 s for each stuck id, and [a node's first still does](stuck-kafka-id-multiplies-the-next-outage.md). The permission must cover the prefix. If an id comes free again, one take-over does not fence the last leader, which then stops only by losing the lead.

**Since then** the publisher has [given up transactions](../kafka-one-writer.md), and this fix has gone with them.
`StandbyTest.aTransactionThatAnEarlierReleaseLeftOpenHidesNothingAndDelaysNobody` shows that no open one matters.
