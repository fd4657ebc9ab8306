# astropy-fits-meta-is-ignored

**Found by** an independent test of clients. Exposure 501 was saved as 1, and 37 s off.

**Cause.** STIL gives no key for a `HIERARCH` card with small letters.

**Fix.** Such a header is parsed again with its keys in capitals.

**Test.** `WholeOrRefusedTest`.
