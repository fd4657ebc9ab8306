# A node with a dead disk was never replaced

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** A node whose disk had turned read-only kept its shards for ever, and held the delete watermark, so every other disk filled.

**Cause.** Only silence counted towards `dead-after-seconds`.

**Fix.** Writing and reading exposure files are [duties](../judged-by-work.md) of every node, and each reports for how long it has been failing. The time is the node's own, so it survives elections. A disk that has failed for `dead-after-seconds`
counts as dead, if enough others are left. A probe that hangs counts as failing.

Judging by a synced position that stands still was tried on paper. A node that copies a large shard looks the same, and so does any node between two flushes.

**Cost.** None beyond the moves.

**Test.** `GivingWayTest.aNodeWhoseDiskHasDiedIsReplaced`.
