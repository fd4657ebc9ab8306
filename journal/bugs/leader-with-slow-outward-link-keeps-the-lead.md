# A leader with a slow outward link kept the lead

**Found by** an independent test of partial network faults. With the leader's outward link held to 1 Mbit/s, an exposure of 40,000 detections was saved through another node, and never decided.

**Cause.** The leader sends a lone exposure's pieces to their owners. That outlasted the limits, and each try began from nothing. The log's small entries still committed in time, so nothing made the leader give way.

**Fix.** [A leader under whom nothing is published hands over](../headway.md).

**Test.** `HeadwayTest.aLeaderWhoseCallsForMatchingAreLostHandsOver` holds those calls back past every limit.
