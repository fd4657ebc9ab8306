# go-on-lets-a-half-refilled-founder-lead-alone

**Found by** an independent test of refills. A cluster had grown from one node to three. Both others went down while the founder's new disk was half refilled, and `go-on` let it lead alone. It gave up 277 acknowledged exposures that both others held.

**Cause.** The order wants a majority of the voters that the best log names, and a refill's first entries name the founder alone. The guard's own wait knew of the others, but the order was made without the witnesses.

**Fix.** If a lone voter's log ends below its commit bound, the order wants a majority of it and its witnesses. With a whole log it needs none, since that is the way out for a cluster that has shrunk to one node.

**What remains.** An old copy of the founder's whole folder has a bound as old as its log, and looks like such a shrunk cluster. `go-on` then accepts the loss, as in [the guard's own limit](guard-cannot-see-an-old-log-after-reboots.md). We read that, and did not run it.

**Cost.** A single node with a damaged log, whose settings list nodes that never joined, needs those started, or taken off the list.

**Test.** `GoOnTest.aHalfRefilledFounderDoesNotGoOnAlone`.
