# A restore did not count each exposure's detections

**Found by** a reading of the code against 4.0.0's manual, which promised that check.

**How it showed.** Only in a test that builds shards with the register's digest and without its detections. No backup like that has been seen.

**Cause.** A shard's digest stood in for the count, but it names only the history that the shard was given.

**Fix.** `DetectionCounts` adds up the visits of all shards, and holds them against the register before anything is written. Counting only the shards that a machine restores lost, since the register has no count by shard. The light curves are not counted: they have their checksums.

**Cost.** Every machine reads the visits of the whole backup, and keeps a count for each exposure in memory. A restore of 3 million detections took 4.7 and 5.1 s on busy cores, and 3.4 and 4.1 s before.

**Test.** `UnlikeLoadsEndToEndTest.aBackupWhoseShardsHaveItsDigestButLackADetectionIsRefused`.
