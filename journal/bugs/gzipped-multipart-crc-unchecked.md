# gzipped-multipart-crc-unchecked

**Found by** an independent test that flipped single bits of a gzipped multipart upload. 19 of 100 were saved, most with wrong positions.

**Cause.** The parser stops at the last boundary, and gzip's checksum lies after it. Nobody read that far.

**Fix.** The body is read to its end before its parts are used. Watchlists and tables of objects go through the same method.

**Test.** `HttpServerTest.noFlippedBitOfAGzippedMultipartBodyGetsThrough`.
