# One publisher's death stopped another's topic

**Found by** an independent test of a cluster and two mirrors on one broker, which killed a mirror during a checkpoint.

**How it showed.** The dead mirror only stood by for `alerts`. Yet the cluster called that topic's live publisher behind, and fenced it after 20 s.
Both then said "topic 'skytile-positions' cannot be read to its end" until the transaction expired. Alerts were 106 s late, and none was lost or repeated.

**Cause.** No reader gets past an open transaction, so the standby heard nothing of the live publisher. [The fence before the reading](unshared-topic.md) took whoever seemed silent for the owner of that transaction.
Nothing ended the real owner's. For the same reason, any new writer waited out the two minutes of a dead publisher that it had never met.

**Fix.** The brokers are asked whose transaction it is.

- A publisher that seems silent is fenced before the reading only if it has the earliest open transaction. Otherwise the reading decides, and shows that a live one has moved on.
- A reading that has stalled for 15 s fences every id whose open transaction began before the reading's mark. The order of the offsets proves its age, so no clock is compared.
  A live publisher that was paused for so long is fenced once, and goes on from what was acknowledged.
- The abort of forgotten transactions keeps to the same bound, since a live publisher's commit looks stuck for a moment.

**What was weighed.**

- No fence before the reading at all. A topic whose own publisher died in a transaction would wait 35 s, and not 20 s.
- A shorter stall. A claim reads inside its transaction, so two publishers far from their brokers could fence each other in turn.
- A shorter transaction timeout. It would also end a sound publisher's transaction while brokers fail over.

**Cost.** A writer that begins behind such a transaction still waits 15 s, for all its topics. A standby that cannot read past it still says `waiting`, for up to 35 s.
Brokers before Kafka 3 do not tell whose transaction is open, so with them the bug remains.

**Since then** the publisher has [given up transactions](../kafka-one-writer.md), and this fix has gone with them.
`StandbyTest.aTransactionThatAnEarlierReleaseLeftOpenHidesNothingAndDelaysNobody` shows that no open one matters.
