# The columns in partition folders were ignored

**Found** by an independent test with files from common libraries. `visit=7/detector=17/part-0.parquet` was read as exposure 1, chip 0.

**Cause.** Folders gave only three exact names, and never a chip. Partitioning takes those columns out of the files.

**Fix.** A folder `NAME=VALUE` gives the id, time, band or chip, under any name that a column could have.

**Cost.** Such a data set that an earlier release saved now reads as other content, so it must not be sent again.

**Test.** `FilesTest.aPartitionedDataSetsFoldersGiveItsColumns`.
