# frame-in-a-column-ignored

**Found by** a trial with files as other programs write them. A watchlist's row with 1950 in a column `equinox` was read as ICRS, and its cone lay 0.6 degrees off.

**Cause.** Other columns were ignored.

**Fix.** The same as for [a column of zero points](flux-scale-in-a-column-ignored.md). It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
