# The Kafka publisher

## The problem

Brokers read Kafka, and want each alert once and each object in order. Kafka is someone else's system: it may be down for a
day or refuse a record, and neither may delay the HTTP stream. Alerts can be rebuilt from any exposure on, so the publisher
needs no queue. It needs only a position, which must never disagree with what consumers can see.

## Where the position lives

These were weighed on paper; only the last was built.

| option | why not, or why |
| --- | --- |
| In the cluster's log | Two commits that cannot be atomic: a crash between them repeats or skips |
| A consumer group's offsets, sent with the transaction | Atomic, but brokers expire them after an idle week, and a cloudy week is ordinary |
| The topic's own last record | Eight partitions have no common last record, and a quiet filter has none at all |
| A compacted topic, written in the same transaction | Atomic and lasting. Chosen |

The position also holds the cluster's id, the topic's id and its first count of partitions. Without them, a restored cluster
would write into its ancestor's topic, a recreated topic would begin in the middle, and added partitions would reorder objects.

After any failure the producer is dropped, and a new one fences and reads back. Aborting and carrying on would be quicker,
but is a second way to recover, and one that has to guess at a commit that timed out.

A plain retry after a refusal has two faults. Alerts that share the refused one's transaction never appear, and each retry
writes up to 32 MiB of aborted records to the broker's disk. So the refused alert is remembered, and then goes alone.

## Faults

`KafkaFaultsEndToEndTest` kills and pauses the publisher and the embedded broker under load. By hand, three brokers with
SASL over TLS took 60 exposures to 33 topics, while two brokers and two publishers were killed in turn. A `read_committed`
consumer got the stream's 791,429 alerts in each object's order. A `read_uncommitted` one got 811,909, so the kills did
land inside transactions. A wrong password halted it, with that reason.

That run also lagged by 20 exposures or more. Its 264 partitions each took a 512 KiB batch from a 64 MiB buffer, and every
commit wrote 33 positions. Batches now shrink with the partitions, and only positions that moved are written. That was
reasoned from the sizes, and the run has not been timed again.

## Speed

`KafkaBenchmark`: three nodes, the embedded broker and one Java consumer. A wait runs from acknowledgment to 99% of the
alerts; each row is the range of six exposures, all checked against the stream. The 32 cores were shared with other work,
and the load average is given, so these are upper bounds.

| exposure | broker | batch | load | wait, s |
| --- | --- | --- | --- | --- |
| ordinary, 95 MB | syncs every write | 512 KiB | 51 | 0.58-0.75 |
| ordinary, 103 MB | no sync | 512 KiB | 45 | 0.31-0.51 |
| ordinary, 110 MB | syncs every write | 512 KiB | 36 | 0.89-1.24 |
| ordinary, 118 MB | no sync | 512 KiB | 31 | 0.32-0.48 |
| ordinary, 95 MB | syncs every write | 1 MB | 144 | 1.08-3.03 |
| ordinary, 103 MB | no sync | 1 MB | 148 | 0.53-0.72 |
| crowded, 870 MB | syncs every write | 512 KiB | 63 to 38 | 5.0-6.7 |
| crowded, 950 MB | syncs every write | 1 MB | 144 to 60 | 4.8-8.1, and 14 for the first after a start |
| crowded, 1,025 MB | no sync | 1 MB | 60 | 2.2-3.9 |

I expected the one publishing thread to be the limit. It is not: over 30 ordinary exposures it took 3.1 core-seconds and the
producer's network thread 4.6, against 13.8 in the broker's request threads. A broker serves one request of a connection at
a time, so one producer and one broker work in series, and the sync adds to that. The load hid whatever larger batches gain.

The sync stays, though it doubles the wait. A lone broker has no replica to recover from, and after a power cut it could keep
a position and lose the alerts before it. Real brokers replicate and do not sync, and three of them take three connections.

The next step would be a producer for each group of partitions, each with its own transactional id and position. It was not
built: the worst wait above is a quarter of the promise, and one id keeps the argument for "once" to three sentences.
