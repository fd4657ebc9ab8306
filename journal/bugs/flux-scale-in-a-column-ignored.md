# flux-scale-in-a-column-ignored

**Found by** a trial with files as other programs write them. A table with a column `zp` of 23.9 was saved as nJy.

**Cause.** Other columns were ignored.

**Fix.** Their names are text. One that may say what other cells mean is read as a keyword of each row, so `zp` passes only where it is 31.4. It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
