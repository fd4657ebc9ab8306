# streams-behind-wait-for-all-further-back

**Found** by an independent test of [the fix that gathers such streams](streams-that-fall-behind-never-catch-up.md). One client's 24 parts woke 230 exposures behind, and took 18 s for their 12 GB.
Another client's filter was 20 exposures behind. Its 21 MiB took 14.2 s, until the parts had all finished.

**Cause.** Among streams that had been live, the furthest back always got its sheets and chunks first, whoever its client was.

**Fix.** A quarter of the work is shared equally among clients, wherever they are. A load that several want starts in the first turn of any. [The entry](../catching-up.md#the-order-of-work) has the design. The case above was repeated in the simulation only.

**What lost.** One turn in eight for whoever had waited longest built 3.25 times the stream in `ConvoysTest`, which allows 3. So did the rota, and more, until all who wait for a chunk were granted with it.

**Cost.** The rear loses up to a quarter of its speed.

**Tests.** `ConvoysTest.oneClientsManyStreamsFurtherBackDoNotHoldUpAnothers`, `RotaTest`, and `StockTest.aStragglerDoesNotWaitForAllWhoAreFurtherBack`, which was expected to fail.

Two older tests demanded the strict order from the rear, and one gave it 80% of the turns, which is now 75%. Those of `StockTest` became `threeQuartersOfTheBytesGoToTheRearAndTheRestAlsoToReplays` and `aLargeTurnOfTheRearEarnsSeveralSmallOnesForOthers`, which give exact orders. A second reader had asked for the unequal sizes.
`PassingFiltersTest.ofThoseWhoAreBehindTheEarliestGoFirstSoThatTheyCatchUpWithTheOthers` now demands three turns of the earliest between any two others.
