# A gap in a count of visits was hidden

**Found by** an independent test of [the fix for leading fields](field-number-first-waits.md), which caused it.

**How it showed.** After `v1_f0101` to `v3_f0103`, `v5_f0104` overtook `v4_f0103`. Release 4.0.0 waited.

**Cause.** A number marked `v` or `f` yielded to any likelier one, however steadily it had counted.

**Fix.** It does not yield if it has counted as often as the other. Asking only whether it has counted stopped random fields that rose by 1 now and then.

**Cost.** A leading field that has always risen by 1 waits when it leaps, as in 4.0.0.

**Test.** `CountersTest.theMissingNumberIsNamed`. The seeded `oneCounterWaitsAtEachGapAndNowhereElse` keeps its names, and now expects that wait.
