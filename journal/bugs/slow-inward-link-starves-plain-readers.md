# A node with a slow inward link kept its readers

**Found by** an independent test of [the fix for slow outward links](slow-outward-link-starves-stock-readers.md). One node of five could receive 15 Mbit/s. Its own tiles kept up, but two fifths of its streams' alerts come from peers. Its reader was 124 s late, and was never cut.

**Cause.** The node tried its link only for readers whose sockets were full, and only outwards.

**Fix.** A node that is itself 10 s late, and has found two peers [narrow](slow-replica-delays-streams-on-sound-nodes.md), has each of them send it a trial. If it gets under 8 MiB/s from both, while one gets that to the other, it cuts the late streams.
Lateness alone starts no trial, since a node that is short of cores should not be given more to read.

**Test.** `OwnLinkTest.aNodeThatAloneGetsItsPeersRepliesSlowlySendsItsReadersAway`.
