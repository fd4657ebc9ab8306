# Machines that loaded with unlike lists of nodes passed the first start

**Found by** an independent reading of [an earlier fix](loads-with-unlike-replicas-pass-the-check.md).

**How it showed.** Each machine divides the shards, and their spares, among the founders in its own settings. With unlike lists a shard may be on no node. The cluster would then wait for it, and not say why.

**Cause.** The check at the first start compared only exposures and tiles.

**Fix.** A machine that loads by itself records its list in `contents`, and holds it against the leader's settings. If they differ it stops, and names both. The map would not do, since nodes may have been added before a late founder's first start. No spare can help, as there is no node that all lists are sure to share.

**Cost.** One request, behind feature level 3. An odd machine must be loaded again even if every shard is somewhere.

**Test.** `UnlikeLoadsEndToEndTest.aMachineThatDividedTheShardsAmongOtherNodesStops`.
