# The first node of a grown cluster never came back once it had lost its vote

**Found by** an independent test of the store.

**How it showed.** Started on an empty disk beside a healthy leader, node 0 said for good that no voter has a log, and
advised a restore. The leader gives no vote to a node whose log waits, so nobody ever called it.

**Cause.** A node without a log takes the founders for the voters, and asked only them. Here that was itself.

**Fix.** A lone voter asks its [witnesses](old-copy-of-first-node-leads-alone.md). So does any node once it has had to wait,
because all the voters that it knows may have been replaced. Idle nodes do not, or a thousand would call each other at every start.

**Cost.** A node that has waited once asks more nodes from then on, and one that drops packets slows each round by 2 s.

**Test.** `RivalHistoriesTest.theFirstNodeComesBackEmptyAfterItHasLostItsVote`.
