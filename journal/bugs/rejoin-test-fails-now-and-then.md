# A test of failing disks failed now and then

**Found by** a full run of the suite, and then in 2 of 8 runs on two cores.

**How it showed.** `RejoinEndToEndTest` stopped all writes on two voters of three, waited until both reported a word with
"disk" in it, and expected a 503 from the third. Sometimes it got a 200. We feared a leader that answers without a majority.

**Cause.** The test was wrong. Two reports have that word: the log's, and "its disk fails to write, so it takes no uploads".
An upload writes its file before it is logged. If the fault begins while the log has nothing to write, every upload fails at its
file, and the log stays idle. Heartbeats need no disk, so all three voters still confirm the lead, and the 200 is true:
its numbers are current, and it names both faults.

Six runs on two cores did not show it. Letting the load end four seconds before the fault showed it in 2 runs of 2, with just those reports.

**Fix.** The test now offers the log an entry that needs no file, and waits for the log's own report from both voters. It then
expects the 503 as before. The product is unchanged.
