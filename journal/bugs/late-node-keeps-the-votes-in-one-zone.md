# One late newcomer kept most votes in one zone

**Found by** an independent test of [the cap on a zone's votes](one-zone-gets-most-votes.md).

**How it showed.** Zones a, a, b got two nodes in c, of which one ran. The voters were still a, a, b after 45 s. With b and c killed, a acknowledged an exposure, which was lost with its disks.

**Cause.** The plan named both newcomers, and a change of voters waits for all of its newcomers. The cap made do with the nodes at hand only if the present votes lay in three zones already.

**Fix.** It does so whenever one zone has most of the present votes and three zones are at hand. So a, a, b, c vote at once, and the fifth joins when it runs.

**Cost.** Until then there are four voters, and the loss of a stops the cluster, as it did with three.

**Test.** `PlacementTest.noDeathAdditionRemovalOrRaiseGivesOneOfThreeZonesMostVotes` now demands that such a change waits for no newcomer. It used to demand that every plan is final, and now allows such a one a second step.
