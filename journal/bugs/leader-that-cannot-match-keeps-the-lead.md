# A leader whose calls for matching failed kept the lead

**Found by** an independent test of partial network faults. The leader's link lost its large outward packets, as with a wrong MTU. Uploads were saved, and nothing was decided for as long as the fault lasted. `status` showed every node reachable.

**Cause.** A leader gave way only for a list of known faults. Matching was not on it, so the resolver tried again for ever, while pings and the log's small entries passed.

**Fix.** Publishing itself is now a duty, whatever holds it up. [Its design](../headway.md) has the options and the cost.

**Test.** `HeadwayTest.aLeaderWhoseCallsForMatchingAreLostHandsOver`.
