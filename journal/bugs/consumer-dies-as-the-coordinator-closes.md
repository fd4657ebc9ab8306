# A Java consumer died when the leader gave up the lead

`consumer-dies-as-the-coordinator-closes`. **Found by** an independent fault record, and then in one of five restarts of a busy leader.

**How it showed.** `poll` or `commitSync` threw "The server experienced an unexpected error", which Java's client does not retry.

**Cause.** Kafka's coordinator fails the requests that are still in its queue at a shutdown with `UNKNOWN_SERVER_ERROR`. A broker has closed its sockets by then, but a node goes on serving, and passed that on.

**Fix.** Whatever a request has got from a coordinator that has since begun to close is replaced by `NOT_COORDINATOR`. A listing of groups gets the error that tools retry.

**Cost.** A request that had just succeeded may be sent again, as after a lost answer.

**Test.** `ClosingCoordinatorTest` holds the coordinator's thread, so that each kind of request is in the queue. Our first test left that to chance, and never met it in 40 closings.
