# A mirror kept the new level after its cluster had gone back to 4.0.0

**Found by** an independent test of [a mirror's allowance for an old cluster](upgraded-mirror-halts-old-clusters-kafka.md), before 4.1.0's release. An upgrade was taken back as the manual says, while the mirror ran.
The mirror went on publishing by today's reading, and when it was killed within an exposure, the cluster halted Kafka at a gap that was none.

**Cause.** The mirror kept the highest level that it had heard, since a map's level never falls. A restore with an earlier release makes a new map.

**Fix.** A lower level replaces a higher one if its news is 15 s newer. Taking simply the newest would let a node that has yet to hear of an upgrade's end turn the mirror back.

**Test.** `FreshnessTest.aLowerLevelCountsOnlyOnceNewsOfTheHigherHasLongCeased`.
