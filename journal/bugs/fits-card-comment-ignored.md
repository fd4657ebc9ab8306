# fits-card-comment-ignored

**Found by** a trial with files as other programs write them. `TTYPE3 = 'flux' / [uJy] PSF flux` was saved as nJy.

**Cause.** The comments of cards were never read.

**Fix.** `FitsCards` scans the raw cards of every header, also across a card's end. It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
