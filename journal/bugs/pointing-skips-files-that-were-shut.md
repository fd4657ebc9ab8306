# A pointing skipped the files that had been shut

**Found by** an independent test of [the fix for files past the cap](shut-files-cost-a-handshake.md), which had caused it. With 400 descriptors, a pointing read 1.9 MB of its field's 9.3.

**Cause.** A file without a mapping said that it was cached.

**Fix.** It counts as cold.

**Test.** `OpenFilesTest.filesThatTakeTurnsToBeOpenAreNotMapped`.
