# closing-raft-hangs

**Found by** reviews, as one of [three stops](unexplained-stops.md): closing Ratis could hang, and the node stopped itself a minute later. We found the cause by reading Ratis's close, and a thread dump of the test below confirmed it.

**Cause.** Ratis closes its log under the log's write lock, and there waits for the thread that evicts segments from the cache. That thread takes the same lock, and cannot be interrupted while it waits for it.
It takes a full cache, which is over six segments of 16 MB, and a read or a new segment at that moment. So no small test met it.

**Fix.** The thread is ended before the log closes, from the state machine's `close`, which Ratis also calls when it closes itself. The thread is in a private field, so `RatisInternals` uses reflection. The limit of a minute stays, for a disk that hangs.

**What else we looked for.** With the fix, 78 closes of leaders and followers under load took at most 1.04 s. One more way to hang we have only read: if Ratis's applying thread fails while the close already waits for it, it never ends. The limit of a minute then stops the node.

**Cost.** The field is named in our code. The test fails if a later release renames it.

**Test.** `ClosingTest` holds the lock until the close and the eviction both wait for it. Before the fix the log never came back.
