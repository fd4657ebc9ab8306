# get-body-filter-ignored

**Found by** a reading of other brokers' bug reports. A watchlist in the body of a GET gave the whole stream.

**Cause.** Nothing refused a body that no handler read.

**Fix.** [A route declares its body](../unclear-input.md). A raw `#` in a URL and two values of a header are refused too.

**Test.** `HttpServerTest.aBodyThatNothingWouldReadIsRefused` and `noPartOfAUrlOrOfTheHeadersIsDropped`.
