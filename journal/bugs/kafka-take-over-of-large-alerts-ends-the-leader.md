# A take-over of large alerts ended the leader at each start

**Found by** an independent test of the publisher. A node with 512 MiB was killed while it published an alert of 31 MiB to each of eight partitions. Each start then ran out of heap.

**Cause.** A take-over held the last record of every partition at once. A partition's tail could hold one too.

**Fix.** `HeldAlert` keeps a record's ids, length and checksum. The one comparison that needs the bytes reads them again, one record at a time.

**Cost.** That second reading, for a topic that no digest covers. A tail is compared by length and checksum, where it was compared byte by byte.

**Test.** `LargeTailsTest`.
