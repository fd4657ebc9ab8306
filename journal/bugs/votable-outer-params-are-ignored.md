# votable-outer-params-are-ignored

**Found by** an independent test of files. An id, time or band in an outer `RESOURCE` or in `VOTABLE` was passed over.

**Cause.** Only the table's parameters and its parent's were collected.

**Fix.** Those of every element around it count, also in a `GROUP`, nearest first. They rank as a FITS primary header does, after the path, so a path that gave the value before still does. For files that were numbered on, see [astropy-fits-meta-is-ignored](astropy-fits-meta-is-ignored.md).

**Test.** `MeaningTest`.
