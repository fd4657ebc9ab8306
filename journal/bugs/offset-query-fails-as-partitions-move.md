# A request for offsets failed as partitions moved

`offset-query-fails-as-partitions-move`. **Found by** a test of the Python suite that failed now and then. Just after a killed node had returned, librdkafka's `get_watermark_offsets` raised `NOT_LEADER_FOR_PARTITION`.

**Cause.** The returning node took its partitions back between the client's listing and its question, and the node that it asked refused. librdkafka hands that error to its caller. On three real nodes, with three clients asking, it showed in three of six returns, always within 0.2 s and with no wait.
A node that could not tell within 3 s, as during an election, gave the same error. We saw that only in a test.

**Fix.** Offsets are the same on every node, so each answers for any partition. One that cannot tell yet keeps trying for 15 s.

**A wrong guess.** We first answered `LEADER_NOT_AVAILABLE`, at which librdkafka asks again. But 2.0.2 then reports the first answer's offset of -1, which means the end, with the error only beside the partition. A program that seeks there would skip.

**Cost.** While a node counts a new topic's past, a request for its end holds up that connection's fetches for 15 s at a time, where it was 3 s. A consumer that was refused as out of range by one node, and then asks another for the end, used to be sent back if that one did not lead. It now gets the true end, as it did if the partition had moved.

**Test.** `OffsetAnswersTest`. The Python test is unchanged.
