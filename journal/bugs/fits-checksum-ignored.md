# fits-checksum-ignored

**Found by** an independent test of damaged files. A FITS file with a page of zeros was saved.

**Cause.** Nothing read its sums, and blocks of zeros were passed over.

**Fix.** `FitsSums` checks `DATASUM` and `CHECKSUM`. Only one last block of zeros is padding. A header that was edited without a new sum is now refused.

**Test.** `WholeOrRefusedTest`.
