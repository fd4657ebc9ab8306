# A position that describes the topic

This is the design of release 3.1. [One writer for a partition](kafka-one-writer.md) replaced its epochs and its transactions.

## The problem

A position said how far the publisher had come, and nothing of what the brokers held. When they lost acknowledged records, it stayed true of the one and became false of the other.

## How a loss is seen

These were weighed on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| Only sync every write | It prevents the usual loss, and is done too. It does nothing for a topic that exists already, or for an unclean election |
| Read back each partition's last record | It needs the permission to read, which no deployment has granted, and a record may have 64 MiB |
| Store the ends, and compare them | A broker that is cut off from its controller tells an old end, and would cause repeats |
| Ask for the first offset after the checkpoint's time | A deposed writer's records and the brokers' clocks both give false alarms |
| Store the ends with their leaders' epochs, and check each acknowledgment's offset | Chosen. Records are lost only in a restart or an election, which raises the epoch, and a stale broker has an old one |

## What follows a loss

A shorter partition is still a prefix, so sending again from an earlier position keeps every promise. The earlier positions cost nothing to keep: they are still in
`skytile-positions` until their segment is compacted. Storing a trail in each position would have outlasted that, and multiplied every checkpoint's size.

A record that lands after the gap cannot be prevented, only made rare: the producer sends its batch again by itself when the broker returns. Filling the gap then would put alerts
behind later ones of their objects, and a consumer that drops repeats as the guide says would drop them. So that halts, and is stored in the position, because the ends no longer show it.

## What is still unseen

A gap goes unseen if the publisher dies between such a write and storing it, and the write was at least as long as the loss. That needs a topic which does not sync, and two faults
within a moment. Kafka's `OffsetsForLeaderEpoch` could show it, if each checkpoint also asked the brokers for the epoch of its last record. That was not built, and [would not be enough](bugs/kafka-gap-unseen-on-an-unsynced-topic.md).

## Two clusters

One transactional id for all clusters would make them contend, but a trial that is going to be refused would fence the survey every 2 s. Writing and then reading again fails
another way: the loser's position is then the last, and it takes the topic at its next try. So a take-over writes in a transaction, reads all that was committed between its first
reading and its own record, and aborts if it finds a position there. The topic's order is the one thing that they contend for.

## Cost

Topics that are made from now on sync every write, which doubled one broker's wait when it was [last timed](kafka-publisher.md#speed). Each new exposure waits for four small questions
to the brokers, and each take-over for one more reading. A position grows by about 30 bytes for each partition. None of this was timed.
