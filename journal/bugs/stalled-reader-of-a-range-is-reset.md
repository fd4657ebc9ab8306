# stalled-reader-of-a-range-is-reset

**Found by** an independent test of streams. A reader that stalled near the end of a range was reset, though the manual lets it stall for any time.

**Cause.** The node closed the socket as soon as the kernel had taken the last bytes. Linux gives up on a closed socket whose peer takes nothing, and drops what is unsent.

**Fix.** `ChunkedBody` shuts only the output, and the reader closes. The stream's slot and turn are given back at the same moment as before. The socket counts as an idle connection, so it is the first to go at the limit of connections.

**Test.** `HttpServerTest.aStreamThatHasEndedHoldsNothingButItsSocketUntilItsReaderCloses` shows that the socket stays open. It does not wait for the kernel's limit.
