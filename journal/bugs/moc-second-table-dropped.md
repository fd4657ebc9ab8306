# moc-second-table-dropped

**Found by** a reading of mocpy's bug reports. A file with a table for each lobe of an event gave one lobe's alerts.

**Cause.** [The regions' own reader](moc-checksum-ignored.md) stopped after one extension.

**Fix.** The region is the union of all tables. One that is no MOC refuses the file.

**Test.** `RegionTest.everyTableOfAFileCounts`.
