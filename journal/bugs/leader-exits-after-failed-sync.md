# A leader ended with status 70 after one failed sync

**Found by** an independent test with disk faults, twice. After a failed write, Ratis closes a leader's log at once, under all the threads that still use it. That has gone wrong in three ways.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| "SegmentedRaftLog is expected to be opened", on the thread `LeaderStateImpl` | That thread catches nothing, so the exception reached the handler that halts the node | The thread group `RatisThreads` ends the session instead. Errors, broken invariants and failures of a pool's threads still stop the node | `RejoinTest.aFailureOnAThreadOfRatisRestartsTheLogAndNotTheNode` |
| "Raft did not close", a minute later | The server's close waits until all committed entries are applied. If the applying thread finds the log closed only during that wait, it neither applies nor ends | `Session.close` first tells it to end where it is. The next session replays the rest | `ClosingTest.theServerClosesThoughItsLogClosedWithEntriesStillToApply` |
| The same | The log's close holds its lock and waits for the evicting thread, which may want that lock. [The earlier fix](closing-raft-hangs.md) left out the close that follows a failed write | Eviction is stopped as soon as Ratis reports the failed write | `ClosingTest.soItDoesAfterAFailedSync` |

"Raft did not close" was seen once, in the script's 43rd round on a busy machine, and no thread dump was kept. We ran 93 more rounds of 4.0.0 on two hardware threads, 44 of them with the applying thread at the lowest priority, and it did not recur.
So we read Ratis's close for every wait without a bound, and found the last two rows. **We cannot say which of them it was.** The late round suits eviction, which starts only once many terms have each left a segment.

**Options that lost.** A longer wait cures no deadlock. Starting a second Ratis beside the stuck one could give the folder two writers.

**Cost.** None that shows, but for two more of Ratis's private fields that we rely on.
