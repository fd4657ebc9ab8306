# A leader ended with status 70 after one failed sync

**Found by** an independent test with disk faults.

**How it showed.** Under load, a failed sync of the leader's log sometimes ended the process, with "SegmentedRaftLog is expected to
be opened" on the thread `LeaderStateImpl`.

**Cause.** Ratis closes its log without stopping the leader's thread first. That thread catches nothing, so the exception
reached the handler that halts the node.

**Fix.** Each session gives Ratis a thread group, `RatisThreads`, which ends the session on such a failure. Only logging it would
leave a leader that commits nothing. The group also checks that the thread is Ratis's own: a pool's thread inherits the group of whoever
started it, and its failures must still stop the node. So must errors and broken invariants. It costs nothing.

**Test.** `RejoinTest.aFailureOnAThreadOfRatisRestartsTheLogAndNotTheNode`.
