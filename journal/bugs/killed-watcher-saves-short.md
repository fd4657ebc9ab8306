# killed-watcher-saves-short

**Found by** an independent test of senders. The watcher was down for 11 s under a deadline of 10 s, and two chips that were sealed meanwhile were lost.

**Cause.** The leader kept a gathering for 15 s after its last request had gone, and let the deadline fire meanwhile.

**Fix.** Time counts only while a sender waits, and the deadline passes only after [the roll call](../roll-call.md), which a dead or frozen watcher cannot answer.

**Cost.** A watcher that is gone for good [holds other senders' deadline](cut-off-watcher-counts-as-dead.md). Nodes ask the leader twice a second for each waiting request, and not every 4 s.

**Test.** `DeadlineSimulationTest`; `WayInModelEndToEndTest`, with `WATCHER_IS_KILLED` and `WATCHER_HANGS`.
