# A reader of 10 kB/s was evicted for those that never read

`slow-reader-evicted-in-its-first-pause`. **Fixed, last by [spare places](#spare-places). Found by** the check of [an earlier fix](slow-reader-evicted-as-stalled.md), which left it.

**How it showed.** Four readers at 10 kB/s had read for 30 s when 1,500 streams from 300 addresses came, which never read and returned when cut. In the next 80 s the four were cut over 60 times. After the fix they were never cut, and the flood about as often as before.

**Cause.** Such a reader's machine acknowledges nothing until a good part of its buffer is free, which takes it over 3 s. And when the temporary folder was full, the eviction for memory did not look at acknowledgments at all.

**Fix.** A client that has come back from a pause may pause three times as long, up to a minute, before it is stalled. One that never reads has come back from none.
The eviction for memory takes stalled streams. It takes slow readers after them, and only if those hold over half of what is queued, since otherwise readers of a few bytes a second could hold all of it.

## The first pause

Until it has ended, a slow reader sends exactly what a stopped one does. So one that connected to a full node was still evicted after 3 s, and again each time that it returned. The cause was the churn: those who were cut came straight back and evicted others, so nobody stayed long enough to be told apart.

**Fix.** A client that is evicted as stalled gets a *truce* of four times its stall, up to a minute. From then on it evicts no stranger who has stalled for less than that. Nor is it evicted that soon itself, except for a client that holds nothing. Truces end when under half of the limit is in use.

On a real node, 100 addresses that never read kept coming back for its 64 replays, and four readers of 10 kB/s joined them for 80 s. Under 4.0.0 the four were cut 61 times, and the flood 1,235 times in all. In two runs with the fix, the four got in at once and were never cut, and the flood was cut 136 times.

**What lost.** More patience for everyone, or for all who return, would make a newcomer wait that much longer behind those that never read. Sparing the lighter client does not help against one stream for each address. Remembering a returning reader's progress needs it to have finished a block, which takes it 13 s.

**Cost.** A reader that once paused, and then stops for good, keeps its place for up to a minute. A client that was evicted as stalled may be refused for as long on that node. Clients are still told apart only by address, so a reader has no shelter from others at its own.

**Tests.** `HttpLimitsTest.aClientThatHasReadAfterAPauseIsNotStalledInPausesLikeIt`, and the seeded `LimiterTest.aSlowReaderGetsThroughItsFirstPauseAmongClientsThatKeepComingBack`.
The second allows two evictions, so a second reader judged it weaker than `HttpLimitsTest.aClientThatReadsSteadilyIsNotStalledBeforeItsMachineFirstSaysSo`, which it was to replace. That one therefore stayed, and was expected to fail: such a reader could still be evicted before its truce.

## A truce that never ended

**Found by** a reading of that fix. On a node that stayed over half full, a client that had once paused for 15 s could evict nobody who had stalled for under a minute, even days later. A truce now also lapses five minutes after its client's last eviction as stalled.
`LimiterTest.aTruceAlsoLapsesOnANodeThatStaysFull` shows it.

## A second reader's attempt at the first eviction

We looked for anything in the sender's kernel that tells a reader of 10 kB/s from one that never reads, within the 3 s. This is when the far edge of its window first moved, after the buffers had filled. Each is one run over Linux's loopback.

| the sender | the slow reader | the stopped one |
| --- | --- | --- |
| writes all that it can, in packets of 1,500 bytes | 13.8 s | not in 30 s |
| the same, in packets of 64 KiB | 6.8 s | not in 30 s |
| leaves some of the window open, and draws an acknowledgment with one byte every 250 ms | 12.3 s | not in 30 s |

So asking more often does not help: the reader's own kernel keeps the news back. Until then any rule must treat the two alike, and a full node that holds only such streams must either cut one or refuse the newcomer.
The reader that is cut resumes and loses nothing, and the longest stalled already goes first. Refusing would let clients that never read, and reconnect every 13 s, keep out every prompt reader. So we left it as a limit.

## Spare places

That proof leaves out a third choice: to serve both. A stalled stream holds little more than its position.

**Fix.** A stream that has stalled for under a minute, and would be evicted for a stranger, gives up its place but goes on in one of 64 spare ones (`SparePlaces`). Once it reads again, it gets the next ordinary place that is free.
When the spare places are full, the longest stalled is cut. A client with a truce displaces no such stream at all, so those that keep coming back cannot push a reader through them. No newcomer waits longer than before.

On a real node, four readers of 10 kB/s came together with 100 addresses that never read and kept coming back, for its 64 replays. In one run of 45 s each, one reader and 84 of the flood were cut before the fix, and nobody after it. Three prompt newcomers got in at once in both.

**Cost.** A node may have 64 streams and 64 replays more than its limits, and those may all be reading. A client that was cut as stalled may be refused for a minute, where it was 12 s the first time.

**What stays.** A node is finite. A reader in its first pause is still cut once if 64 new clients are displaced after it, or if 64 slow readers already have the spare places. It also has no shelter from its own address, or with over 8 streams, or at the limit on the bytes of watchlists.

**Tests.** `LimiterTest.withSparePlacesItIsNeverCutAndNoNewcomerWaitsForThoseThatNeverRead`, which allows no eviction, and the two after it.
The expected failure asked that the reader never count as stalled, which the measurements above rule out unless a stopped one does not either. `HttpLimitsTest.aClientThatReadsSteadilyIsNotEvictedBeforeItsMachineFirstSaysSo` has the same reader and the same 40 reads. A newcomer asks for its place after each, and it must never be cut.
