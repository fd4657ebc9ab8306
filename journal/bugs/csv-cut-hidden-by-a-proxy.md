# csv-cut-hidden-by-a-proxy

**Found by** an independent test with a second nginx, on its defaults, before the shipped one. The node was killed, and `curl -f` exited 0 with a tenth of the rows.

**Cause.** A hop of HTTP/1.0 has no chunks, so a cut is an end there, and CSV has no end mark. The node sees only the last hop.

**Fix.** If a request bears a proxy's mark, the node makes the table once only to count its bytes, and then sends it with a `Content-Length`, which every hop passes on and every client checks. Both are as of the same exposure. One object's long light curve is treated alike.

**What lost.** A last line that says "end" breaks programs that read the table today, and the others would not miss it. A header that counts the rows costs as much, and nobody checks it. Ending each chunk inside a quoted cell fails when the cut is inside a chunk. Refusing HTTP/1.0 in the shipped proxy mends no proxy that is already set up.

**Cost.** Behind a proxy, CSV takes twice the work, and starts after the first half. A proxy that sets none of `X-Forwarded-For`, `Forwarded` and `Via` goes unnoticed.

**Test.** `LongHistoryEndToEndTest.behindAProxyALongCsvTableDeclaresItsLength`.
