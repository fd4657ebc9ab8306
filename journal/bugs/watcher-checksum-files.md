# Hadoop's checksum files held the queue

**Found** by an independent test with files from common libraries. The watcher waited at `.e1.parquet.crc`.

**Cause.** Every hidden name that is not known litter is taken for an unfinished file.

**Fix.** A hidden `.crc` file is litter.

**Test.** `WatcherTest.aChecksumFileHoldsNothingUp`.
