# A stream that resumed after the highest id repeated alerts

**Found by** an independent test of limits, as `resume-after-the-highest-id-repeats`.

**Cause.** `StreamPoint.after` added one to an alert's id, and 2^63 - 1 overflowed.

**Fix.** A point holds the exposure and the detection's key apart, so one more than the highest key is still a number.

**Test.** `StreamPointTest`, and [the simulation at the limits](highest-source-stops-replays.md).
