# `status` could fail just after `cluster up`

**Found by** `ProxyEndToEndTest`, which failed once in two runs: `status` exited with 3 and "it has yet to check its catalogs".

**Cause.** A node that lacks a catalogue serves meanwhile, and so is ready. Its state before the first check counted the same way, so a node could be ready a heartbeat before it was reachable.

**Fix.** A node is ready only after that check, which takes one quorum read.

**Test.** `CatalogKeeperTest.aNodeIsNotReadyBeforeItsFirstCheck`.
