# A bare field number was taken for a gap

**Found by** an independent test of [the fix for fields' numbers](next-field-taken-for-the-counter.md), which caused it.

**How it showed.** After `0678_0006`, `0678_0007` and `0679_0008`, the sound `0682_0009` waited for field 680.

**Cause.** A number that had risen by 1 in half of the steps could be the counter, even if it had stood still in the others. That rule was meant for a counter that starts again each night.

**Fix.** A number that has stood while another moved loses to one that has not.

**What still waits.** Two numbers that have both only risen, as in a scan of neighbouring fields, and `0006_exp30` then `0007_exp45` as a survey's first two names. Either may be the counter, and a wrong guess would lose an exposure.
The tester's idea, to trust the one that has always risen by 1, loses where the counter once had a gap and the field has not. The changelog has the step.

**Test.** `CountersTest.aCounterMayStartAgainAndAConstantIsNone`.
