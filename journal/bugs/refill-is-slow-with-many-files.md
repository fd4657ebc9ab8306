# An emptied node refills slowly from many small pieces

**Found by** [the fault runs](../fault-tests.md), in which an emptied voter fetched about 20 small exposure files a second, and was not ready for up to two minutes.

**Cause.** It fetched and synced one file after another, so each cost two syncs and two round trips, whatever its size.

**Fix.** Up to six files of up to 256 KiB are written at once, while the next is read. It goes back to one when the disk is slow or a write has failed, since a vote or a new exposure waits behind all that has begun.
Reads stay one at a time, which narrow links need.

**Many shards.** With `shards=4096` and one exposure of 3,000 rows, an emptied node took 119 s to become reachable on a busy machine. Each shard cost two requests and a commit of its own, and then woke every part that looks over all shards.
Now [one offer and one commit](../copying-runs.md) take hundreds of small shards: 4,096 were copied in 13 commits and 0.6 s.

**Tests.** `LastCopiesTest.anEmptiedVoterWritesSeveralSmallFilesAtOnce`. `anEmptiedNodeCopiesHundredsOfEmptyShardsWithinSeconds`.
