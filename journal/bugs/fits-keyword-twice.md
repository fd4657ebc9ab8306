# fits-keyword-twice

**Found by** an independent test of files. An appended header's `MJD-AVG` and `FILTER` replaced the exposure's.

**Cause.** STIL answers with a key's last card.

**Fix.** A parameter keeps all the values that one header gives it, in FITS, IPAC, VOTable and Astropy's `meta`, and is refused when used if they differ. Cards that describe columns must always agree. Joined FITS files each keep their primary header.

**Test.** `MeaningTest`.
