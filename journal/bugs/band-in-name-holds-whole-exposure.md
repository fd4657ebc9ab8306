# band-in-name-holds-whole-exposure

**Open. Found by** an independent test of [the fix for lone parts](lone-part-without-ids-saved-short.md), which widened it. Without ids, a whole but cloudy `exp_270105_0003_r.csv`, `exp30_r_003.csv` or `exp_61409_0003.csv` is held as a part. Nothing is lost.

**Why it stays.** Those names have the form of `e5_01_r.csv`, which was saved short. A wait is the lesser harm.

**Test.** `FilesTest.norIsAShortDate` is expected to fail.
