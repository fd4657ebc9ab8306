# Two publishers with different topics took turns

**Found by** an independent test of two mirrors, and of a cluster and its mirror, on the same brokers.

**How it showed.** Every publisher has `alerts`. A cluster and its mirror that each had one more topic fenced each other in turn, and alerts came twice. The test also reported that a topic which only one of them had was starved or halted.
A publisher that lagged was refused for all its topics whenever `alerts` was ahead of it.

**Cause.** A take-over was all or nothing.

**Fix.** It is decided for each topic, by [the rule for an old cluster](old-cluster-takes-its-topics-back.md). Three things followed.

- A claim no longer begins with a topic that all have, so two that overlap could miss each other. Each now begins with a record that names its topics. Earlier releases pass over its key.
- A publisher that lags is refused only until it has the exposures that the topic had when they first met. That proves the topic its survey's, and the later positions are compared as it reaches them.
- A publisher that dies in a transaction holds up every reading of the positions for two minutes. So one that has fallen silent is fenced before the reading.

**Cost.** One more record for each take-over, and a consumer in each standby.

**Tests.** `TwoPublishersEndToEndTest`, which found repeats before the fix, and `StandbyTest`.
