# An owner that kept stopping cost more than a dead one

**Found by** [a trial on nine nodes](../what-grows-with-nodes.md). One was stopped for 180 ms in every 200, and a backlog fell from 28 to 11 exposures a second.
In the simulation, the rest of a backlog took 0.6 s with a frozen owner, and 2.2 s with one that stopped for 300 ms after every 20 ms of work.

**Cause.** Matching needs an answer from every owner, in several rounds. `Barrier` judges each round alone, and turns to another replica only when an owner lags the others by 0.4 s or more. An owner that always lagged a little less was kept.

**Fix.** The leader already pinged the owners while a decision was late. Now an owner that answers 50 ms later than another is pinged again beside that one, and rests after three such answers in a row (`OwnerPings`).

**Options that lost.** A shorter grace would drop an owner for one pause to collect garbage. Adding up an owner's lag in the rounds would also catch one that merely has a field's densest tiles, and hand them to a replica that is cold. A ping does not wait for rows.

**Cost.** The exposures under way are matched again, once for each rest. The trial on real processes was not repeated.

**It came back, because the fix had rested on one seed.** Unrelated changes shifted the simulation's random draws, and the test failed. Over ten other sites, an owner that stopped for 180 ms in every 200 cost 1.2 to 1.8 s
against a frozen one's 0.6 to 1.05. In the run that we traced it was never found. The pings began only when one decision had been open for 200 ms, and such an owner lets a decision through just that often.
They now begin after 50 ms, which is the least lag that counts, and repeat every 200 as before. These are the simulated milliseconds over the ten sites:

| it stops for | pings from 200 ms | from 50 ms |
| --- | --- | --- |
| good | 625 to 1,051 | 615 to 906 |
| 100 ms | 716 to 1,061 | 526 to 640 |
| 180 ms | 1,209 to 1,790 | 768 to 791 |
| 250 ms | 975 to 1,506 | 992 to 1,014 |
| 300 ms | 1,127 to 1,163 | 1,125 to 1,163, and once 1,747 |

Three late pings take three pauses, so pauses of 300 ms stay near the test's bound of twice a frozen owner's cost, and one site of the ten is past it. We did not trace that one. A ping for each decision that takes over 50 ms is the new cost.

**Test.** `SharedMatchingTest.aNodeThatStuttersCostsUnderTwiceAsMuchAsOneThatFreezes`.
