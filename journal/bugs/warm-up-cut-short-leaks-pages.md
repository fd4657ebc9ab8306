# warm-up-cut-short-leaks-pages

**Found by** starting 24 nodes on ten cores. One logged Netty's `LEAK: ByteBuf.release()`. The report's stack was not kept.

**Cause.** A warm-up that ran out of its 20 s closed its stream server while streams were open, and then ended its threads, which drop their
queued tasks. Closing freed only the cached chunks that nobody held. The pages of unfinished blocks and of chunks under way were never released.
Netty watches one buffer in 128, which fits one report among many starved nodes.

**Wrong guesses.** The frames between nodes, and the trial handshake, were read first, and both release all that they take. Time limits of 100 to 500 ms
on the warm-up showed no leak. It showed at once when the test stopped the warm-up from inside a stream.

**Fix.** The pool knows every page that is out, and frees them all as it closes, after the threads have ended. The caches need no closing any more.

**Test.** `WarmUpTest.oneThatIsCutShortLeaksNoBuffer`. Under the tests Netty now watches every buffer. `BufferLeaks` fails a class in whose JVM one leaked,
and `ProcessLogs` a test whose node logged one. A node reports only what its collector has found, so a leak in its last moments can pass.
