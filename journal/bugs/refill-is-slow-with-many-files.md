# An emptied node refills slowly from many small pieces

This is half fixed.

**Found by** [the fault runs](../fault-tests.md), in which an emptied voter fetched about 20 small exposure files a second, and was not ready for up to two minutes.

**Cause.** It fetched and synced one file after another, so each cost two syncs and two round trips, whatever its size.

**Fix.** Up to six files of up to 256 KiB are written at once, while the next is read. It goes back to one when the disk is slow or a write has failed, since a vote or a new exposure waits behind all that has begun.
Reads stay one at a time, which narrow links need.

**Still open: many shards.** With `shards=4096` and one exposure of 3,000 rows, an emptied node took 119 s to become reachable on a busy machine. It copies three shards at a time, however small. Each finished copy also wakes every part that looks
over all shards, and sends a heartbeat that lists them all. Which of the two costs more was not measured. More copies at once would need each one's pages counted against the node's memory.

**It breaks no promise.** Three nodes shared three cores, with `shards=4096` and exposures of 3,000 rows all over the sky. In two runs the emptied node was ready after 20 and 25 s.
Meanwhile each upload was acknowledged within 1.1 s, and a subscriber had it within 1.2 s. No time is promised for a refill, so this stays as it is.

**Tests.** `LastCopiesTest.anEmptiedVoterWritesSeveralSmallFilesAtOnce`. `anEmptiedNodeCopiesHundredsOfEmptyShardsWithinSeconds` is expected to fail.
