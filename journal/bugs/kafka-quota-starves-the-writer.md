# A quota on the brokers stopped the publisher

**Found by** an independent test of the publisher. With `request_percentage=1`, no exposure was published in over two minutes, and the status said that the brokers did not answer. Release 4.0.0 stopped too.

**Cause.** Brokers delay the requests of a client that is over its quota, but empty its fetches. The watch's questions kept the publisher there, so it could neither read its positions back nor check a partition's end.

**Fix.** For 15 s after a throttled fetch (`Throttling`), the watch rests, and the status names the quota.

Resting the watch alone was not enough: the publisher still stopped at 2%. A stalled writer made new clients every 5 s, and so did the leader's trial of the brokers, each with a login over TLS.
So a throttled reader now waits, and a throttled leader makes no trials. At 1%, three exposures then took 12 to 21 s each.

**Cost.** While it is throttled, the publisher may notice a deletion or a loss 15 s later. It still checks before each exposure, and lets no batch follow a gap.

**Test.** `QuotaTest`. It does not cover the trials, or a wait past 5 s.
