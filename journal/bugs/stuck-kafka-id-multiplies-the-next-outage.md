# A stuck transactional id multiplied the next outage

**Found by** an independent test that cut a broker's power twice, with an exposure each second.

**How it showed.** The first cut left [a stuck id](broker-power-cut-stops-kafka-for-good.md). After the second, nothing was published for 300 s with the broker up, against 23 s without a stuck id.

**Cause.** A coordinator that has lost N transactions takes about N take-overs to catch up with the partition's epoch. Each began afresh, and waited 5 s for each stuck id.

**Fix.** The publisher remembers each transaction that it has waited for in vain, by id, producer, epoch and start. It passes over the id at once only if the brokers report that very transaction
as still stuck. On any other answer, or none, it fences and waits as before. The same test then took 23 s. An earlier run, of 21 s, showed nothing: its first cut had left no id stuck.

Remembering a count lost: an id can come free, and other leaders would then use it. Remembering the id and asking again lost too: a sound commit under a freed id looks stuck for a moment.

**Cost.** Two questions to the brokers for each stuck id in each take-over. A node's first take-over still waits, and so does the fencing of another cluster's stuck ids after a restore.

**Since then** the publisher has [given up transactions](../kafka-one-writer.md), and this fix has gone with them.
`StandbyTest.aTransactionThatAnEarlierReleaseLeftOpenHidesNothingAndDelaysNobody` shows that no open one matters.
