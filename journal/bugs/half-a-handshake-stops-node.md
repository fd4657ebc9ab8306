# half-a-handshake-stops-node

**Found by** [the audit of public routes](../what-strangers-can-cost.md). 4,000 connections that each sent most of a TLS hello of 64 KiB ended a node of 512 MiB within seconds.

**Cause.** A hello is gathered whole, outside the heap, to read the name that it asks for. That memory was bounded for one connection, and lay before [the count of a connection's input](pipelined-requests-stop-node.md). The log then found no buffer to read into, and stopped the node.

**Fix.** `HeldInput` also counts what TLS has read and not passed on. A connection in its handshake is idle, so it is the first to be evicted.

**Test.** `HttpLimitsTest.halfSentHandshakesAreBoundedInAll`.
