# A consumer that works between polls gets 32 KiB a poll

`batching-consumer-gets-32-kib-a-poll`. **Found by** an independent test of [the fix for slow links](fetch-that-outlasts-its-timeout-never-ends.md). No release had it. Consumers that spent 5 s on each batch got 45 alerts a poll, where 5.0.0 gave 500.

**Cause.** `FetchWindow` took the time from an answer to the next fetch for the link's. Java and kafka-python fetch only inside `poll`, so that time includes the program's work.

**A fix that failed.** Answers doubled while that time rose by under 2 s. kafka-python's time rises with the size once an answer takes two polls, just as a link's does, so it got 295 a poll. The model's bound also had to go from 15 to 30 s, which is the client's timeout itself. A second reader judged that too loose, and it is 15 s again.

**Fix.** `LinkClock` reads from Linux how long the socket had bytes that were not acknowledged. It leaves out each half second in which the client's window was full and nothing was acknowledged, since then the program was not reading.
To leave out all time with a full window would be wrong: a far Java consumer's small buffer is full all the time, and 8 MiB take it 39 s at 300 ms a round trip. That figure is computed.

In the find's script, Java now has 500 alerts by its fifth poll, and kafka-python by its seventh.

**Cost.** A proxy that buffers hides its slow link from the socket, and so does a system other than Linux. There answers double until one outlasts the client's timeout, and the next connection starts small again. By calculation, the consumer then gets at worst half of its link. Through a plain proxy of 500 kbit/s, Java had 19,426 records after 80 s, and on a shaped link of that speed 17,601, as before. A busy connection reads its socket's state twice a second, and twice for each fetch.

**Tests.** `LinkClockTest` has a reader that pauses and one that trickles, on real sockets. `FetchWindowTest.aProgramThatWorksLongBetweenPollsStillGetsLargeAnswers` now has answers that take several polls.
