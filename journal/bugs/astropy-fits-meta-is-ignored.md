# astropy-fits-meta-is-ignored

**Found by** an independent test of clients. Exposure 501 was saved as 1, and 37 s off.

**Cause.** STIL gives no key for a `HIERARCH` card with small letters.

**Fix.** Such a header is parsed again with its keys in capitals. Two names that give one value, such as `FILTER` and `filterName`, are accepted, since the second was invisible before.

A file that 3.0.0 numbered on would now be saved again under its own id. So if a header's id skips ids and its time goes back, the whole register is searched for its time, band and number of rows, and a twin refuses it. A file whose id is just the next was [caught only later](file-saved-twice-after-its-long-time-key-is-read.md).

**Test.** `MeaningTest.astropysMetaInFitsIsRead`, `FilesTest.aFileThatWasSavedWithoutItsHeadersIdOrScaleIsNoNewExposure`.
