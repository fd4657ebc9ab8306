# stalled-reader-of-a-range-is-reset

**Found by** an independent test of streams. A reader that stalled near the end of a range was reset, though the manual lets it stall for any time.

**Cause.** The node closed the socket as soon as the kernel had taken the last bytes. Linux gives up on a closed socket whose peer takes nothing, and drops what is unsent.

**Fix.** `ChunkedBody` shuts only the output, and the reader closes. The stream's slot and turn are given back at the same moment as before. The socket counts as an idle connection, so it is the first to go at the limit of connections.

**Checked later: such sockets keep nobody out.** At 512 MiB, 5,000 readers from as many addresses took the head of a short stream and never closed. The node stayed at its limit of connections. An upload, a live stream, a new stream and `/readyz` together took 0.2 s.
The oldest and the newest of those readers could still read to the end, and the node's descriptors came back once they closed.

**Test.** `HttpServerTest.aStreamThatHasEndedHoldsNothingButItsSocketUntilItsReaderCloses` shows that the socket stays open. It does not wait for the kernel's limit.
