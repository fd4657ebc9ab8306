# moc-checksum-ignored

**Found by** a reading of the FITS standard. A region with a zeroed page gave 1,488 of 2,000 alerts.

**Cause.** Regions had a FITS reader of their own, with none of the checks.

**Fix.** `MocReader` uses the reader of tables.

**Test.** `RegionTest.fitsThatIsDamagedOrInAnotherFrameIsRefused`.
