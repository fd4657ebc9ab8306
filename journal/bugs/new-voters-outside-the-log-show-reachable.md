# Voters that the log had never taken in were shown as reachable

**Found by** an independent test of changing voters, with the log's port closed on one of two new nodes.

**How it showed.** `status` listed five sound voters. The log had three, and two deaths stopped it.

**Cause.** The status took the voters from the map, which only says who should vote. An idle log waits for nothing, so the newcomers had nothing to report. And the leader always tried the first newcomer, which kept the sound one out too.

**Fix.** The leader asks the log whom it counts, and any other voter of the map is waiting. It still serves clients. Newcomers take turns.
The leader's own record of having set the voters would not do: it is empty at the start of each term, and says nothing of a change that is half done.

**Cost.** None.

**Test.** `ResizingTest.aVoterThatTheLogHasNotTakenInIsNotReachable`.
