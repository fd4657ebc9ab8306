# A marked counter yielded to a later number

**Found by** an independent test of [the fix for leading fields](field-number-first-waits.md), which caused it.

**How it showed.** After `tile0001_030s`, the sound `tile0002_060s` waited for `tile0002_31`. Release 4.0.0 sent it.

**Cause.** Behind a marked number, any padded one was trusted before it had counted.

**Fix.** It is not, if the leading number has counted or rises by just 1.

**Cost.** `f124_0009` after a first entry `f123_0007` looks the same, and goes as in 4.0.0. That case moved to [an open bug](late-entry-overtaken-at-a-hidden-gap.md).

**Test.** `CountersTest.aCounterMayStartAgainAndAConstantIsNone`.
