# fits-time-without-timesys

**Found by** a reading of the FITS standard, and then shown: `MJD-AVG` with and without `TIMESYS = 'UTC'` was saved 37 s apart.

**Cause.** Every format began with TAI, and the standard says UTC.

**Fix.** `MJD-AVG`, or a column with `TCTYPn = 'TIME'`, is refused unless something gives its scale. A keyword or column of another name is no part of the standard, and stays TAI.
Also, a primary keyword now has its own header's `TIMESYS` before the extension's, which Astropy sets to UTC unasked.

**What lost.** Taking UTC would move the times of a pipeline that followed the manual by 37 s, for good and with no word.

**Cost.** Such a pipeline stops until it adds `TIMESYS` or `--unit mjd=`. Two fixtures gained `TIMESYS = 'TAI'`.

**Test.** `MeaningTest`.
