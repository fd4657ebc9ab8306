# band-in-name-holds-whole-exposure

**Found by** an independent test of [the fix for lone parts](lone-part-without-ids-saved-short.md), which widened it. Without ids, a whole but cloudy `exp_270105_0003_r.csv`, `exp30_r_003.csv` or `exp_61409_0003.csv` is held as a part. Nothing is lost.

**Why no name can tell.** Those names have the form of `e5_01_r.csv`, which was saved short. A wait is the lesser harm.

**Fix.** A file with a [seal](../seals.md) is whole, however many chips are quiet. The longer dates are no longer taken for an exposure's number either.

That [saved parts as exposures](../wholeness.md), so under `--chips LIST` a seal no longer suffices.

**Test.** `FilesTest.noSealMakesWhatMayBeAPartWholeWhereChipsAreListed`.
