# A gap in a count of visits was hidden

**Found by** an independent test of [the fix for leading fields](field-number-first-waits.md), which caused it.

**How it showed.** After `v1_f0101` to `v3_f0103`, `v5_f0104` overtook `v4_f0103`. Release 4.0.0 waited.

**Cause.** A number marked `v` or `f` yielded to any likelier one, however steadily it had counted.

**Fix.** It does not yield if it has counted as often as the other. Asking only whether it has counted stopped random fields that rose by 1 now and then.

**Cost.** A leading field that has always risen by 1 waits when it leaps, as in 4.0.0.

**Test.** `CountersTest.theMissingNumberIsNamed`. The seeded `oneCounterWaitsAtEachGapAndNowhereElse` keeps its names, and now expects that wait.

## The first gap, and a field's leap

**Found by** an independent test of that fix. After a first entry `v0001_2213`, `v0003_2214` still overtook. And after `v0001_f0123` to `v0004_f0126`, the sound `v0005_f0140` waited for field 127. Release 4.0.0 got both right.

**Cause.** A `v` marked its number as a version, as surely as an `f` marks a field.

**Tried, and undone.** A number after `v` that had never stood or fallen did not yield. If it also had four digits, or had counted twice, it ranked as one with no mark.

Each build was asked about 64,350 sound steps and as many gaps, in 39 seeded forms of name:

| | 4.0.0 | before | after |
| --- | --- | --- | --- |
| gaps missed | 9,440 | 920 | 556 |
| of those, seen by 4.0.0 | | 326 | 0 |
| sound names held | 2,606 | 1,716 | 459 |
| of those, sent by 4.0.0 | | 1,381 | 312 |

Most of the 312 have two rising numbers of which the second has no mark, which the changelog's upgrade step covers. The rest are second or third entries, such as `r_v0099_f0135` after `g_v0098_f0121`, and changes of band in that form.
Preferring `v` only among marked numbers lost: it still missed 243 gaps that 4.0.0 saw, in names that begin with a time.

Only 22 of those steps got worse, but the forms had no visit with a second frame. There [the true counter was dropped](visit-outranks-the-true-counter.md), so the change was undone, and the column "before" holds.

**Left open in release 4.** [The hidden gap](late-entry-overtaken-at-a-hidden-gap.md) and [the field's leap](fields-leap-holds-a-count-of-visits.md) are fixed in release 5, by [manifests](../manifests.md).
