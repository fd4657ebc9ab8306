# new-exposure-under-a-lost-id-skips-checks

This is `senders/new-exposure-under-a-lost-id-skips-checks`. **Fixed.** **Found by** an independent test of senders. A new exposure took a lost id, and its remark `fluxes are in uJy` was ignored, so its fluxes were issued 1,000 times too faint.

**Cause.** The watcher took any exposure for a resend if its log had that id, whatever its time.

**Fix.** A lenient reading now counts only if it holds no new exposure. Otherwise the files are read again with every check (`Resends.read`).

**Cost.** A new exposure under a lost id is read once more for each statement of units.

**Tests.** `ResendingTest.aNewExposureUnderALostIdGetsEveryCheck`.
