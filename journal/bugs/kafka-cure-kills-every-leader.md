# The manual's cure for an oversized alert ran each leader out of heap

**Found by** an independent test that followed the manual after a pile-up had halted Kafka.

**How it showed.** With the producer's limits raised, every node that led ended with `OutOfMemoryError`.

**Cause.** The whole alert is put on the heap, outside every budget, and the producer copies it. Only the producer's limit stood before that.

**Fix.** Past 64 MiB, an alert is refused unread if it is over an eighth of the heap. Its topic is held, and the status names `memory-mib`. Kafka's producer takes only whole records, so it cannot be streamed.

**Cost.** A small node now refuses some alerts that it could just have sent, such as one of 84 MB at 512 MiB.

**Test.** `TopicSubscriberTest`.
