# An old cluster that still runs takes its topics back

**Found by** an independent test that left a cluster running beside its restored copy. It saw 5,000 repeats.

**Cause.** A fence ends one writer. The old cluster's next one finds its own history in the position, and takes over as a restored cluster would, also halfway through an exposure.

**Fix.** A publisher takes another's topic at once only if it is new to the topic and the position is at rest, which means complete up to its digest. The other cannot begin an exposure after the fence, so that repeats nothing.
Otherwise it stands by, and follows the positions. It takes over when it has had an exposure for 20 s that the topic lacks, and the position has not changed. An idle publisher writes nothing, so time alone would not do.

**What was weighed.**

- Naming the fenced clusters in the position, and halting those. A restored copy that is only a trial would then halt the survey's own publisher for good.
- Standing by for all topics at once. An earlier fix did, and a topic that was added to the standby's settings got nothing. So [each topic has its own publisher](unshared-topic.md).
- Standing by without a writer. That fix also made a deleted topic anew. The standby now keeps the topics' ids, and has the same watch as the publisher.
- Calling every standby `waiting`. Two mirrors that share `alerts` would raise an alarm for ever. The state follows the topics, and a position counts only once its digest has been compared.

**Cost.** When the publisher dies, a shared topic waits 20 s at its next exposure. So does a restored cluster whose ancestor stopped halfway through one. A loss on the brokers is mended by the topic's publisher, so if that is dead it waits for the next exposure.

**Tests.** `TakeOverTest.anAncestorThatStillRunsDoesNotTakeItsTopicBack`, which was expected to fail and wanted the old cluster's start to throw. It now checks that the old cluster does not write, and that the restored one is not fenced. `StandbyTest` has the rest.
