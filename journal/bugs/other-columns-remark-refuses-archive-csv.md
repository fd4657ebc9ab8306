# other-columns-remark-refuses-archive-csv

**Found by** a trial with files as other programs write them. A watchlist under `Proper Motion (RA) [mas/yr]` was refused.

**Cause.** Any unknown word near `RA` raised a doubt.

**Fix.** Only the words of one list do, and `mas` is none for a position. It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
