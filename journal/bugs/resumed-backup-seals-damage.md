# A resumed backup sealed damage into its folder

**What happened.** A backup or a restore that was run again kept the shards that the earlier try had committed, without reading them. If one had been damaged
since, as is likeliest when a failing disk ended that try, the command still succeeded. A folder that had restored to its old state then restored to neither.

**The fix.** `SnapshotCopy` puts every kept shard through `RunCheck`, and copies one that fails, or does not open, again. That costs one read of what is kept.
A failed read deletes nothing. The register's pages had the same flaw: they are now read back, and set aside from the first that fails.

**The tests** are `BackupWriterTest.damageToAnUnfinishedBackupIsNotSealedIntoTheFolder` and `aDamagedPageOfAnUnfinishedRegisterIsCopiedAgain`.
