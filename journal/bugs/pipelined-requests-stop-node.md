# pipelined-requests-stop-node

**Found by** an independent test of streams. About 530 streams, each with 61 small requests of 97 headers behind it, ended a node of 1024 MiB.

**Cause.** Each limit held for one request, and none for their sum: 31 kB became 1 MB of decoded headers on each connection. Half-sent heads and small bodies were uncounted in the same way.

**Fix.** `HeldInput` charges a connection for all input that it holds, decoded or not, against one budget, under the usual rule of who gives way. The first 6 KiB are free, so usual requests never touch the budget, and a request with a token is never charged.

Fewer connections on small nodes would have been simpler, and would have refused a thousand modest subscribers who fit well.

**A wrong guess.** The first test sent the extra requests after the answer had begun, and nothing was evicted: a node stops reading after the first 2 KiB of those. They must come in the same read as a long first head.

**Tests.** `HttpLimitsTest.requestsThatWaitBehindStreamsAreBoundedInAll` and `halfSentHeadsAreCharged`.
