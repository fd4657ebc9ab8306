# A leader with a slow link kept the lead, as long as something got through

**Found by** an independent fault run. The leader of five nodes could send 10 Mbit/s. It published one exposure of a backlog every 2 s, and 45 of 80 waited over a minute. At 5 Mbit/s it handed over after 14 s.

**Cause.** [The leader's patience](../headway.md) begins anew with each publication.

**Fix.** Once a backlog that moves is 10 s old, the leader runs [the trial](slow-outward-link-starves-stock-readers.md) that a node has for its readers. It hands over if two peers get under 4 MiB/s from it, while one gets that from the other.
In the same case the lead now moves after 20 s, and the worst wait is 22 s.

**What lost.** Handing over at any old backlog would pass the lead round after each outage, when every leader is equally slow. The trial shows that another is better.

**The same mistake elsewhere.** A new leader took all the time for which publishing had stood still as a sign of slow work. After an outage of 20 minutes, a faulty one kept the lead for 20 more. It now counts at most 12 s of that, unless it has itself run out of time in the same stall.

**Cost.** 16 MiB on the network for each 30 s of an old backlog. A step that takes minutes on every node is begun once more on each voter, for 42 s each.

**Tests.** In `HeadwayTest`: `aLeaderWhoseLinkHoldsUpABacklogHandsOverIfOthersAreQuicker`, `aFaultyLeaderThatFollowsALongOutageHandsOverWithinTheMinute` and `aStepThatTakesMinutesAnywhereStillEnds`.
