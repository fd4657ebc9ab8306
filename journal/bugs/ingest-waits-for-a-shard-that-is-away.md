# ingest-waits-for-a-shard-that-is-away

**Found by** a search for a hang that an independent test of `ingest` had reported. With `replicas=1` and one node paused, `ingest --patience 5` of chip files had sent nothing after 70 s, and did not say why.

**Cause.** Without `--chips` it reads the last exposures' alerts for their chips, and means to give up after 30 s. But that patience begins anew with each event, and a node that cannot build an exposure's alerts sends heartbeats.
The comparison with rows that an earlier release saved read in the same way.

**Fix.** Both read through `PublishedAlerts`, which gives up once no alert has come for that long. The message names `--chips`, with which the exposure is saved at once.

**What did not show.** The report had blamed a reading thread that died, or a node that stalled. With heaps from 16 to 64 MiB each run ended within 6 s, and with all nodes paused it ended after 34 s.

**Test.** `PublishedAlertsTest.heartbeatsDoNotKeepIngestWaitingForEver`.
