# A reader of 10 kB/s was evicted for those that never read

**Fixed but for the first pause, which is still open.**

**Found by** the check of [an earlier fix](slow-reader-evicted-as-stalled.md), which left it.

**How it showed.** Four readers at 10 kB/s had read for 30 s when 1,500 streams from 300 addresses came, which never read and returned when cut. In the next 80 s the four were cut over 60 times. After the fix they were never cut, and the flood about as often as before.

**Cause.** Such a reader's machine acknowledges nothing until a good part of its buffer is free, which takes it over 3 s. And when the temporary folder was full, the eviction for memory did not look at acknowledgments at all.

**Fix.** A client that has come back from a pause may pause three times as long, up to a minute, before it is stalled. One that never reads has come back from none.
The eviction for memory takes stalled streams. It takes slow readers after them, and only if those hold over half of what is queued, since otherwise readers of a few bytes a second could hold all of it.

**What stays.** Until its first pause has ended, a slow reader sends exactly what a stopped one does. So one that connects while a node is at its limit can be evicted after 3 s, and again each time that it returns. It loses nothing.
More patience for everyone would make a newcomer wait that much longer behind those that never read. Sparing the lighter client would not help against a flood with one stream for each address.

Since release 4 [nobody is evicted for memory](../unsent-blocks-are-a-cache.md), and the limit on streams is twelve times as high. At that limit the bug stays.

**Cost.** A reader that once paused, and then stops for good, keeps its place for up to a minute.

**Tests.** `HttpLimitsTest.aClientThatHasReadAfterAPauseIsNotStalledInPausesLikeIt`. `HttpLimitsTest.aClientThatReadsSteadilyIsNotStalledBeforeItsMachineFirstSaysSo` is expected to fail.
