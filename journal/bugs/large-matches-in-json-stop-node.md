# large-matches-in-json-stop-node

**Found by** an independent test of delivery. Six JSON streams with `matches=true`, each with 8,000 overlapping cones whose names were 1,000 control characters, used up the direct memory of a node of 512 MiB.

**Cause.** A block was rendered whole before any budget counted it, and one alert's matches can be a whole watchlist: here 48 MB of text on each sender thread. Avro and Arrow had the same fault, at a sixth of the size.

**Fix.** Matches that would take a block 128 KiB past its usual size are only measured. Such a block waits as its bare alerts, and is made a page of matches at a time, when its socket has room (`Pieces`).
If it is dropped, it goes on with the same piece. So no block is larger than the senders' budget any more; those used to be dropped at every flush.

| option | why not |
| --- | --- |
| Reserve the block's size, and render one at a time | At the default size a block can be 240 MB, which is most of that budget |
| Make such an alert a block of its own, as a long one is | Simpler, but it moves the bounds of blocks. Stripes on nodes of two releases would then deal different alerts |

A first version forgot the measured matches in the block's length, which moved those bounds all the same. The comparison with whole blocks found it.

**Cost.** Such a block is not compressed, and its cones are searched for several times.

**Tests.** `PiecesTest`, `StreamSendingTest.soDoesOneThatStopsAmongManyMatches`, and `LimitsTogetherEndToEndTest`. The first case had 55 errors in a run of 4.0.0, and now has none.
