# A JSON topic stopped for good, with no error

`json-topic-with-own-columns-never-answers`. **Fixed. Found by** an independent test of the limits.

**How it showed.** In a survey that had just declared 128 columns, a consumer of a JSON topic got nothing in 90 s. The node closed its connection at every fetch.

**The cause** is that of [`json-topic-with-own-columns-stops-nodes`](json-topic-with-own-columns-stops-nodes.md). An answer that was filled to 8 MiB by the guess had over 32 MiB. The limit on unread answers refused the rest, and the next fetch built the same answer.

**The fix** is the same too. An answer is filled by a true bound, so it never has more than it has reserved.

**What it costs.** Nothing more.

**Test.** `ValueFormatTest.noLineIsLongerThanItsBoundAndTheLimitIsExact`.
