# sextractor-epoch-zero-refused

**Found by** an independent test of FITS files. SExtractor's `FITS_1.0` catalogue was refused as being "for the equinox '0.0'".

**Cause.** `EPOCH` is the equinox's older name. The real program wrote `EPOCH = 0` for each of five images, with and without an equinox or a date.

**Fix.** An `EPOCH` of 0 declares nothing.

**Test.** `OrdinaryCellsTest.sextractorsEpochOfZeroIsNoEquinox`.
