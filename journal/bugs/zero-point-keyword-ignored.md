# zero-point-keyword-ignored

**Found by** a trial with files as other programs write them. A FITS table with a bare `flux` and `MAGZP = 26.4` was saved as nJy, 100 times too faint.

**Cause.** Only keywords with a few names were taken for remarks, and none was a zero point.

**Fix.** Every card is text. A zero point is harmless only if 31.4 is the one number on its card. It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
