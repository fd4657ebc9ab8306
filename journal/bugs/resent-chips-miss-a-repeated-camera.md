# resent-chips-miss-a-repeated-camera

This is `senders/resent-chips-miss-a-repeated-camera`. **Fixed.** **Found by** an independent test of senders. Workers sent their chips again before the lost camera was declared again, and waited for ever. `status` blamed the coverage.

**Cause.** Chips were tried against their receipt once, and only other chips counted as news.

**Fix.** They are tried again when the cameras change, and mostly need no camera at all. `status` says when chips wait for what their receipt names. [The design](../resend-by-receipt.md) has the options.

**Cost.** None.

**Tests.** `ResentChipsTest.anyOtherIsTriedWhenItIsDeclaredAgain` and `aLostCameraIsFoundIfItHadNoGapOrFewMissing`.
