# A leader that was cut off fenced its successor again and again

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Tens of thousands of repeats for one cut, in several bursts.

**Cause.** Such a leader answers its own heartbeats for up to 15 s. Each of its attempts failed at a quorum read, but only after it had fenced.

**Fix.** The quorum read comes before the fence. A running publisher also stops once it has not heard a majority for a second.

**Cost.** One quorum read at each take-over. A leader that is paused between that read and its fence can still fence once.

**Test.** `TakeOverTest.aDeposedLeaderDoesNotDisplaceItsSuccessor`.
