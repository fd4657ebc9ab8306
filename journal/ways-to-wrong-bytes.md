# Five ways in which an alert could get wrong bytes

**The problem.** An independent review of release 4's design named five, and had reproduced none. We tried each. One gave wrong alerts through faults alone. Three did so only once a test had planted a first mistake, and now fail a stream instead.

| suspect | shown | now |
| --- | --- | --- |
| Caches go by ids, which a loss uses again | **Yes,** in the simulation: [a node served lost alerts](bugs/lost-exposure-served-from-a-cache.md) | A node streams only what it would restart for |
| A hot history outlives a broken invariant | With heads of another survey. It also sent a history of the wrong length with no error at all | Its length is checked at each write, and its bytes against each longer history from a replica. Any failure drops it, and releases every hold |
| One alert has four makers | No. The 600 seeds that CI gives `ObjectStateTest` are the guard, and we added none | Unchanged |
| A sheet is listed again with other rows | With two made-up listings. We found no way for real replicas to differ | A sheet's key has a digest of its rows, and a second listing must match it |
| Memory outside the heap is counted by hand | With planted mistakes, below | Each fails, or is safe by a lock |

## Memory

- A hot history that was released too soon wrote its freed pages. It now refuses.
- Closing an outbox freed its blocks during a write, unless the close came on the socket's own thread. It always does, but only because Netty works so. It now takes the writer's lock.
- A block whose JSON failed left its lines in the cache, and their memory uncounted, for good. And an `OutOfMemoryError` while rendering left the block's future open, so that every stream which came to that block waited for ever. Both are mended.
- That a line is shared before it is rendered is harmless: whoever comes first renders it from its own block. Six threads that share lines in a cache of a few blocks got the right text, with no change.

## Options that lost

| option | why not |
| --- | --- |
| Put the epoch in every cache's key | Listings, sheets, chunks, histories, blocks and lines would each need it, and so would the next cache. The rule that a node restarts is in one place |
| Stop the node at a broken invariant in a stream | Subscribers resume elsewhere, so one bad read could stop every node. A cache can just be dropped |
| Check every id of a run as it is sent | It would cut streams that a digest in the key keeps apart, and would cost each subscriber and not each listing |
| Walk a sample of alerts again in production | Not built. It finds a difference only after it has been sent |

**Cost.** Two multiplications for each listed alert, and a comparison when a hot history is mended from a replica. Neither was timed.

**Not explained.** The first version compared a direct buffer with `ByteBuffer.equals`. In one run of the simulation, under the quick compiler of Java 25.0.3, a local variable was null on the line after that call, though the call had used it.
The same seed then passed, and 30 million calls in a small program did not repeat it. The comparison is now on the heap, which is only a guess at the cause.

## Tests

`LostAlertsTest`, `RendererTest`, `OutboxTest`, `StockTest.listingsThatDifferInTheMiddleOfARunShareNoChunk`, and the seeded cases of `OutlineTest` and `HotHistoriesTest`.

Three tests had gone when hot histories left the store. Their successors in `HotHistoriesTest` passed with no change: a history and the rows that its shard drops, damage in a history, and a later pile-up.
The first now says the opposite, since a shard applies the same decided rows again. Rows that the *log* drops are `LostAlertsTest`'s.
