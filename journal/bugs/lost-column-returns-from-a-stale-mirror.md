# A lost column came back from a mirror that was out of touch

**Found by** an independent test of [the fix for the opposite case](stale-upstream-takes-a-mirrors-column.md). A restore lost a column, and a mirror rightly dropped it. After a restart it took the column again from a sister that had not heard of the loss, and a promotion would have kept it.

**Cause.** The date at which the column was taken back was only in memory.

**Fix.** The loss is on disk. An outlook that lacks it adds a column only if it is dated after the mirror's start.
Asking that date of every outlook lost: a sister that is out of touch may have the last copy of a later declaration.

**Test.** `MirrorOutlookTest.norDoesItBringBackOneThatALossTook`. Without the fix, the column waits again.
