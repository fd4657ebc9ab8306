# `status` said that all was well before a new node had its vote

A cluster of one node was grown to three. `status` exited with 0, the first node was killed, and the other two elected no leader: neither had begun to vote.

The status flagged a voter of the map that the log had yet to take in. But the map names new voters only once they hold the exposure files, and a few small shards can be copied sooner than that.
It now also flags a node that is due to become a voter.

`PromotionGuideEndToEndTest` met this in one run of two. The cause was read from the logs and the code, and no test forces that order.
