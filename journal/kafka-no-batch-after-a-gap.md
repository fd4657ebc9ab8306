# No batch after a gap

## The problem

When brokers came back without records that they had acknowledged, Kafka's producer at once sent the batch that was waiting. It landed after the gap, and the topic halted until it was deleted.
Nothing can mend that afterwards, so it had to be prevented. Three earlier entries say that it cannot be, or only by a producer of our own.

The embedded brokers were killed inside an exposure of 150,000 alerts, and cut back to its start. On 4.0.0 the watch won the race in the one run with default settings. With `reconnect.backoff.max.ms=50`
the topic halted in three runs of three. It is now filled again in three of three, with no repeat.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| No retries | A batch that was only queued still lands |
| Close the producer whenever a broker is silent | Its last batch stays in the kernel, and is repeated after any cut of the network |
| Never connect twice, by an endless `reconnect.backoff.ms` | Each lost connection then needs a new producer, whose repeats the brokers cannot drop. And a first connection may come after the loss |
| Our own producer, which never resets its sequence | A broker takes any sequence from a producer that it has no record of. That is the case after a loss of all its batches, and for its first |
| Ask the broker first, on the batch's own connection | Chosen. A restart ends the connection, so the answer is of the very process that gets the batch |

The question is a fetch at the partition's known end. `ListOffsets` lost, since it tells the high-water mark, which may be old. An acknowledgment in the same turn of the producer's loop is as good an answer, so a full pipeline asks nothing.

A batch that is held back is given back to the producer as lost on the way. It keeps its sequence, so a check that fails for a mere change of leader repeats nothing. The watch still decides whether the partition is short.

## What it costs

One more round trip for a batch that does not follow another of its partition. That was not timed. The guard sits between Kafka's producer and its network, which only a constructor that is not public allows.
So a new version of the library may need changes in `GuardedProducers`, and every test of the publisher then fails.

## What stays

Kafka cannot make a write depend on the partition's end. So a batch can still land after a gap if, between its check and its arrival, the broker loses the lead, is cut back by an out-of-sync leader, and leads again, with no record left of the producer.
Topics that allow such a leader are refused, so an operator must force that election. A proxy that keeps the publisher's connection through a broker's restart has the same effect. Either gap is seen, and halts the topic.
