# lag-past-heads-is-a-trap

**Fixed. Found by** an independent reading of [the convoys' entry](../convoys.md#what-failed).

**How it showed.** A stream that trailed cost several times as much as one that kept up, so on full cores it could stay behind. After an overload of a stare had ended, a node sent 0.7 GB/s, a fifth of what it can.
In a night, 19 whole streams reached the live lane nearly together, and then spread over 30 exposures.

**Cause.** Heads stayed on the heap for some seconds, and after that each history was walked again. And the live lane granted orders by bytes, so streams further apart than its cache reaches each had their alerts built.

**Fix.** Sheets that a stream has yet to send go to disk. A live stream that trails the cache goes by a `Rota`, with only as many fetches as the second lane has. The stare's node then caught up at 3.5 to 3.9 GB/s.
[The entry](../catching-up.md#why-being-behind-was-still-dear) has the runs and the options.

**What failed first.** A rota for streams over 3 s late, with all 21 fetches, passed in the simulation. On a real node they spread as before. Orders hardly waited, so the threads decided who went first.

**Cost.** Up to 4 GiB of spare disk. Streams that trail share at most eight fetches, and get half of the building while others wait. We did not time that with distant replicas.

**Tests.** `ManyStreamsTest.soDoLiveStreamsThatTrail`, which was expected to fail, `CatchingUpTest`, `SheetFilesTest` and `StockTest.streamsThatTrailAndThoseThatKeepUpGetHalfEach`.
