# An owner that kept stopping cost more than a dead one

**Found by** [a trial on nine nodes](../what-grows-with-nodes.md). One was stopped for 180 ms in every 200, and a backlog fell from 28 to 11 exposures a second.
In the simulation, the rest of a backlog took 0.6 s with a frozen owner, and 2.2 s with one that stopped for 300 ms after every 20 ms of work.

**Cause.** Matching needs an answer from every owner, in several rounds. `Barrier` judges each round alone, and turns to another replica only when an owner lags the others by 0.4 s or more. An owner that always lagged a little less was kept.

**Fix.** The leader already pinged the owners while a decision was late. Now an owner that answers 50 ms later than another is pinged again beside that one, and rests after three such answers in a row (`OwnerPings`).

**Options that lost.** A shorter grace would drop an owner for one pause to collect garbage. Adding up an owner's lag in the rounds would also catch one that merely has a field's densest tiles, and hand them to a replica that is cold. A ping does not wait for rows.

**Cost.** The exposures under way are matched again, once for each rest. The trial on real processes was not repeated.

**Test.** `OwnerMatchingTest.anOwnerThatStuttersCostsUnderTwiceAsMuchAsOneThatFreezes`.
