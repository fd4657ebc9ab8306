# units-comment-refuses-sound-tables

**Found by** an independent test of [the fix for units in comments](units-line-with-mjd-ignored.md), which caused it. Astropy's own ECSV was refused if its metadata had `units: arcsec` or `flux: mJy`. So was a table under the title `Units: deg, nJy, arcsec`.

**Cause.** An ECSV's header was judged as comments, and a title's angles were held against the position.

**Fix.** An ECSV's header is not searched so, a title counts only for the flux, and `deg J2000` is degrees.

**Test.** `UnitLinesTest.aTitleOrAnEcsvsMetadataMayNameTheUnitsOfOtherThings`.
