# A voter's own copy of its log kept it out

**Found by** a reading of [the fix for cut segments](ratis-truncates-a-set-aside-segment.md), and shown on the real programs. A voter with just over 32 MiB free started, and was killed before it had a leader.
It did not come back in, so with another voter away there was no majority.

**Cause.** A start copies the open segment, of up to 16 MiB, and keeps the original until the log has recovered. That took the disk under 32 MiB. The next start would have deleted the original, but the check for room came first.

**Fix.** That check counts what the start is about to delete.

**Cost.** None. Until it has recovered, a voter may still run with up to one segment less than 32 MiB free: the open segment must be written anew.

**Test.** `StoredLogTest.theRoomThatAStartTookForItsCopyCountsAsFreeAtTheNext` checks the sum. The full disk itself was tried by hand, on a small tmpfs.
