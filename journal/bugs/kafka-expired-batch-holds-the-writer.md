# A batch that expired unacknowledged held every topic for two minutes

**Found by** a reading of [the guard](../kafka-no-batch-after-a-gap.md), before 4.1.0's release. It showed on a real broker behind a relay.

**Cause.** If a batch landed, its acknowledgment was lost and its records were deleted, the guard's fetch lay before the partition's start. That fails as one past the end does, but the watch saw nothing short.

**Fix.** If a partition is longer than what is acknowledged and nothing moves, the watch asks for its start too. One past an awaited record ends the writer. Letting the guard pass lost, since the error does not say which end was missed.

**Cost.** That question. The next writer may repeat the expired batch.

**Test.** `GapGuardTest.aBatchThatExpiresBeforeItIsAcknowledgedEndsTheWriter`.
