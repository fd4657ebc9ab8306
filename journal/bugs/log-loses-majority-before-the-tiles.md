# The log could lose its majority before the tiles

**Found by** a review of the design, and then shown on seven nodes with `replicas=7`.

**How it showed.** With three voters dead every tile had four of seven replicas, and no alert came.

**Cause.** That pairs of voters share shards proves the promise only for two to four replicas, and only with enough shards for the pairs.

**Fix.** With five or six replicas, all voters share one shard. With under ten shards, the voters are dealt to as few shards as can hold them. Seven replicas can outlast three deaths and five voters cannot, so they get seven voters.
Refusing `replicas=7` would have left the clusters that have it. The cluster is still founded with five, because the guard derives the founding voters from the settings, and takes in the other two within seconds.

**What no placement can do.** With fewer replicas in all than voters, such as one shard on three of five, some voters hold nothing.

**Cost.** With seven replicas a commit waits for four disks. A small cluster may move a few shards at the upgrade.

**Test.** `PlacementTest.whileEveryShardHasItsMajoritySoHasTheLog` tries every set of absent nodes, for up to nine nodes.
