# slow-reader-evicted-as-stalled

**Found by** a check of [the fix for stalled readers](readers-starve-beside-stalled-ones.md) past the limit of 1,024 streams. Beside 1,500 streams from 300 addresses, four readers at 10 to 300 kB/s were evicted, each the only stream of its address.

**Cause.** A request was stalled once one write had taken 3 s, and stalled requests go before those of the heaviest client. A socket's buffer holds megabytes, so a steady reader's write takes longer than that.

**Fix.** While a write waits, `ChunkedBody` asks the kernel twice a second how many bytes were acknowledged, and a client whose count grows is not stalled. In the same run the readers at 50 and 300 kB/s stayed.
The operator's list, the metrics of lag and the eviction for memory still go by the write. Otherwise a stranger's slow reader would raise alarms, and readers of a few bytes a second could hold the memory of a node whose temporary folder is full.

**What stays.** The two readers at 10 kB/s were still evicted. Such a reader's machine acknowledges nothing for seconds at a time, so no node can tell it from one that has stopped, and at the limit somebody must go. It can resume, as the manual says. [A later fix](slow-reader-evicted-in-its-first-pause.md) left only its first pause.

**Cost.** A reader that never reads counts as stalled up to a second later. At a limit, a newcomer may now get a 503 where it would have evicted a slow reader.

**Test.** `HttpLimitsTest.aClientThatReadsIsNotStalledThoughOneWriteTakesItLong`.
