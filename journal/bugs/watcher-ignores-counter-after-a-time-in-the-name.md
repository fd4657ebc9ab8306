# A counter after a time, or a long id, ordered nothing

**Found** by an independent test of the watcher. `20270105T030130_0003.csv` overtook `20270105T030100_0002.csv`, and so did visits with ids
like Rubin's.

**Cause.** Counters were compared only where all before them was equal, times included. An id counted only if the cluster kept it.

**Fix.** Where two names first differ in a time, their counters are compared by position. A `.skip` counts if it sorts between the two, so
that last night's gives up nothing tonight. The log keeps the id that the tables gave, and long ids are held to the rule for gaps within a
night.

**A trap.** Taking the first number that rises takes a field's number for the counter. Leading zeros decide first, then a step of 1.

**Cost.** Names with a time and some other number that is no counter, and long ids with gaps, now need `--gaps`.

**Test.** `WatcherTest.aMissingNumberIsWaitedForOrSkipped`, and `WatcherModelTest`.
