# fits-checksum-ignored

**Found by** an independent test of damaged files. A FITS file with a page of zeros was saved.

**Cause.** Nothing read its sums or its `NEXTEND`, and blocks of zeros were passed over.

**Fix.** `FitsSums` checks `DATASUM` and `CHECKSUM`. Zeros after the last unit are padding only if they are one block, or if `NEXTEND` is met. A file with fewer extensions than `NEXTEND` is refused.
Most files have no sums, so 512 bytes of rows that hold nothing but zeros are refused too. Without sums, zeros that cover no whole row still pass.

**Cost.** A file that was edited without new sums is refused, as one is that Astropy read, changed and wrote without `checksum=True`, and so is a catalogue whose primary header was copied from a mosaic with its `NEXTEND`. Each message has the remedy.

**Test.** `WholeOrRefusedTest` and `MeaningTest`.
