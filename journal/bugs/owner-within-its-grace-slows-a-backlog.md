# owner-within-its-grace-slows-a-backlog

**Open.** **Found by** [a trial on nine nodes](../what-grows-with-nodes.md). One was stopped for 180 ms in every 200, and a backlog fell from 28 to 11 exposures a second.

**Cause.** Matching needs an answer from every owner, in several rounds. `Barrier` judges each round alone, and turns to another replica only when an owner lags the others by 0.4 s or more. An owner that always lags a little less is kept, and every round waits for it.

The simulation shows that a worse fault costs less. Three nodes decide the rest of a backlog of 30 exposures, and every decision is exact in each case:

| after every 20 ms of work, one owner stops for | simulated ms |
| --- | --- |
| no time | 121 |
| 180 ms | 1,194 |
| 300 ms | 2,233 |
| 700 ms, or a minute | 625 |

**Why it stays.** A shorter grace would drop an owner for one pause to collect garbage. Adding up an owner's lag would also catch one that merely has a field's densest tiles, and hand them to a replica that is cold.
A fix must weigh the lag against each owner's rows, and be tuned on uneven fields. Until then, stop the slow node.

**Test.** `OwnerMatchingTest.anOwnerThatStuttersCostsUnderTwiceAsMuchAsOneThatFreezes`, which is expected to fail.
