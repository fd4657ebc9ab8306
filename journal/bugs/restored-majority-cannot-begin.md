# A restored or loaded majority could not begin without a dead machine

**Found by** an independent test of the operator's tools. 4.0.0 has it too.

**How it showed.** Two of three machines were restored. They advised `go-on`, which refused since their tiles were ahead of the log. Its advice, to move the shards away, founded an empty survey.

**Cause.** The guard held the tiles against the best log alone. That is empty until the first leader founds it on its own `shards/contents`.

**Fix.** With an empty log, the guard asks for that file of each running voter, and of each other node that holds exposures. It passes only if all name the same exposures, so it does not matter which voter leads. A node deletes the file before it uses its shards, so tiles that have run without a log are still refused. The refusal now names both cases.

The same guard refused for a running stream-only node that had heard of a lost exposure, and advised moving shards that it does not have. Such a node only restarts itself, and has no vote. It is now passed over, and the order waits for its streams to end as it does for a silent node's.

**Options that lost.** Comparing only with the file of the best log's node would let an empty voter lead, and found an empty survey.

**Cost.** One new message. It cannot wait for a feature level, since there is none before the founding. A node of 4.0.0 fails it, and the order then fails as it always did. With a stream-only node, `go-on` takes 20 s even if no node is silent.

**Tests.** `UnlikeLoadsEndToEndTest.aMajorityBeginsWithoutTheRestOnceEachOfItIsLoaded` and `LostHistoryEndToEndTest.aNodeThatOnlyStreamsDoesNotHoldUpGoingOnAndForgetsWhatWasGivenUp`.
