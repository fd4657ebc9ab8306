# The count of stalled streams ran ahead of their eviction

**Found by** a full run of the suite. `skytile_streams_stalled` was 64, yet a new replay of the same client got 503, where it should have replaced one of them.

**Cause,** by reading. The metric counted any stream whose write had waited 3 s. Eviction also spares one whose machine has acknowledged bytes in that time. The node looks for those only now and then,
so the bytes that fill a stopped reader's buffer can count a little late. The failed case had taken 3.9 s in all, which fits.

**Fix.** The metric counts the streams that eviction takes for stalled. That is also what the manual says of it, since a slow reader has not stopped.

**Test.** `SubscribersEndToEndTest.unreadReplaysGiveWayAndAGapInIdsMakesNoReplay`, unchanged. It fails only now and then without the fix.
