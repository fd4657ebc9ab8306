# python-wide-table

**Found by** an independent test of files. An Astropy table of 1,200 described columns was refused for having "no header line". After a first fix, a later reading found the same for a narrow table with long metadata.

**Cause.** Its ECSV header passed the limit of 128 KiB or 4,096 lines, which the refusal did not name.

**Fix.** Of a table with over 100 columns, only sky coordinates and columns whose names could be a cone's are sent. A narrower one keeps its columns, so that a refusal lists them.
Of the metadata and descriptions, only what may bear on a cone is sent. Dropping it all lost, since a frame or a remark on units must still refuse the table. A file whose header lies past the limit is now refused for that.

**Tests.** `python/tests/test_tables.py`, `UnitLinesTest.aHeaderBeyondItsLimitIsRefusedForThat`.
