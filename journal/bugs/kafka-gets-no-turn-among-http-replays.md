# A consumer that is far behind gets no turn among HTTP replays

`kafka-gets-no-turn-among-http-replays`. **Open. Found by** an independent test of [the turns at the replays](consumer-behind-starves-at-the-replay-limit.md).

**How it showed.** While 64 addresses each replayed over HTTP, a consumer that began 900 exposures back got no alert and no error in 70 s, twice. Beside 63 it had everything in 3 s.

**Cause,** by reading. Only Kafka's connections give up their place at a turn, and no active client that holds one replay is evicted. A consumer cannot go to another node, as a stream would.

**Not tried:** keeping one place for those who take turns.

**Test,** expected to fail: `StreamSlotsTest.aConsumerHasItsTurnAmongReplaysThatTakeNone`.
