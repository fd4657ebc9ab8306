# one-zone-gets-most-votes

**Open.** **Found by** an independent test of placement. With the zones a, b, c, c, c, all five nodes vote, and the loss of zone c stops the log while every shard has two of its three replicas.

**Cause.** Five nodes always give five voters.

**What was considered, and not built.** Three voters, one in each zone, would survive any zone. But two lost disks would then be a majority, where it takes three now, so an upgrade would trade safety for availability without being asked. A setting could leave that choice to the operator.

**Test.** `PlacementTest.noZoneOfThreeHasMostOfTheVotes` is expected to fail.
