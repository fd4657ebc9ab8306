# One writer for a partition, judged by what the brokers hold

## The problem

Release 3.1 left eight ways for Kafka to lack or repeat alerts, and several had come from the fixes of earlier ones. They had two roots.

- **The lock was a transaction.** It lived in the coordinator's log, apart from the positions, so a power cut or a slow link could put the two out of step. That had bred spare ids, a memory of stuck ids,
  the abort of orphans and two searches for open transactions. The spare id then escaped the fence. And the lock was by cluster, so it could not tell two processes on copies of one folder apart.
- **The publisher never looked at its topics.** It believed its positions, and guessed at losses from offsets and leaders' epochs. A snapshot takes the epochs back too, and a gap was known only to the process that saw it happen.

## The lock

These were weighed on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| Fence every spare id, and demand Kafka 3 | It ends two bugs, and keeps all the machinery that made them |
| A consumer group's membership | A lease: a paused member learns too late, and nothing ties it to the digest |
| One producer id and its epochs on the alerts' partitions | The brokers would then refuse a deposed writer's batch, and one after a gap. But Kafka's producer hides both, and resets its sequence at a gap, so it needs our own |
| A version number in each position, of which the first wins | Compaction can leave only a loser's record. A newcomer then claims with a number that the live writer takes for an old one, and both go on |
| Each position says how far its writer had read, and counts if no record that counts lies between | Chosen. It is a compare-and-set on the topic's own order. A newcomer has read further than anyone's last record, whatever compaction has left |

A loser's record still lies last under its key, where compaction keeps it and release 3.1 believes it. So a writer looks before it writes, and stores its position again when it sees such a record.

The positions are now read uncommitted. An earlier journal entry rejected that, since an aborted claim would be taken for a position. It need not be feared: a claim that lost was aborted before any position was sent.
Release 1's aborted positions do lie, but they have no ends, so their topics are compared from the oldest record.

Publishers of 3.1 do not follow the topic, so one fence remains, for them. Standing by until they fall silent lost: an idle ancestor would then write another history into a restored cluster's topic.

## The truth

| option | why not, or why |
| --- | --- |
| Halt on a topic without `flush.messages=1` | It stops every operator's own topic, and does nothing for a snapshot |
| Count: with one writer, an offset determines its alert | One repeated batch spoils the count for good |
| Read the partitions from the position on, in step with the stream | Chosen. It needs the permission `Read`, which is why it was twice passed over |

One comparison now does the work of four mechanisms. It skips what a failed commit left, which a leader used to remember. It finds a gap, whoever saw it. It proves a topic of release 1. And started from the oldest
record it makes a position dispensable, so a tombstone, a deleted topic of positions and a loss from before the oldest position need no rules of their own.

A position's ends are exact only because the writer ends at any record that is not its own. With a deposed writer's batch before an end, and its next one after it, the tail would begin with a later alert and look like a gap.
Positions of 3.1 are not exact in that way, and I first took them as 3.1 did: begin at the brokers' present ends, and send the rest again. That was worse. A deposed leader of 3.1 may still be writing,
and its next batch would then look like a gap. Its stored ends mislead only if two changes of leader overlap, so they are used like any others.

A changed filter looks like a gap too, so a position names its filter and [the exposure since which it has chosen](bugs/kafka-whole-comparison-begins-wrongly.md). What lies before is only skipped.

The leaders' epochs are gone. Any short partition ends the writer, and a take-over believes it once new clients have been told so for 10 s. A wrong belief repeats one batch, whose offset then shows the mistake.
That costs a real loss 10 s, and a broker that is cut off one more take-over. Release 4.1 [brought the epochs back](bugs/kafka-old-end-repeats-batch.md).

## What it costs

- The brokers' time came from a transaction's start. It now comes from the controllers' quorum, which needs `Describe` on the cluster.
- A take-over reads one batch of each partition. A topic of 3.0.0 or earlier is read whole, once.
- A process that died halfway through an exposure and leads again waits 2 s for its former self, which may be a copy.

## For several writers

Nothing here needs the writer to be one for a topic. Ends, tails and the check of offsets are by partition, and the compare-and-set is by key, so a group of partitions can have a key of its own.

## What stays

A batch can still land after a gap, since Kafka's producer sends it again by itself. That halts, and is never unseen. Release 4.1 [holds the batch back](kafka-no-batch-after-a-gap.md). Expired records cannot be judged.
