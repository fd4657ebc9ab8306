# joined-parquet-saved-short

**Found by** joining a file of each format to itself with `cat`. Parquet gave the rows of one copy, with no error.

**Cause.** The last file's footer counts its offsets from that file's start, so it read the first file's pages wherever the layouts matched.

**Fix.** `ParquetJoins` looks for the seam between two files. It lies within as many bytes of the start as the footer leaves unaccounted for, so a
large file is not read through.

**Test.** `WholeOrRefusedTest.parquetFilesThatWereJoinedAreRefused`.
