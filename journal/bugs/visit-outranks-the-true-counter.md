# A visit's number outranked the true counter

**Found by** an independent test of [letting a number after `v` count visits](visit-counter-gap-newly-hidden.md#the-first-gap-and-a-fields-leap), which caused it.

**How it showed.** With no `exposureId`, and a time before each name, `v1204_f0105` went at once after `v1202_f0102` and `v1203_f0103`. The late `v1203_f0104`, a visit's second frame, could then never be saved.
The sound `0004_v1206` waited after `0003_v1203`. 4.0.0 gets both right.

**Cause.** The number after `v` ranked above one after `f`, and above any unpadded one, which was then dropped even if it had counted as steadily.

**Fix.** The change is undone. Keeping every number that has counted as steadily was weighed, and not built.
After names such as `f0003_v1203` and `f0004_v1204`, a leap in the `f` is a gap if it counts frames, and sound if it is a field's. The change's own test demanded that such a name go, and this bug that it wait. Waiting loses nothing.

**Cost.** What the change had fixed is open again: [some gaps in visits are hidden](late-entry-overtaken-at-a-hidden-gap.md), and [a field's leap can hold a sound name](fields-leap-holds-a-count-of-visits.md).
After a time and `v1201_2179`, a later time and `v1207_2028` does not go, but the wait no longer names visit 1202, so that case left the tests.

**Tests.** `CountersTest.theMissingNumberIsNamed` and `aCounterMayStartAgainAndAConstantIsNone`.
