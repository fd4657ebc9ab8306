# An unfinished file was saved if it was the only path

**Found** by an independent test of `ingest`. `ingest drop/*` matched only `e1.csv.part`, and saved its 300 of 1,000 rows.

**Cause.** One path was taken for a user's deliberate choice. A glob with one match and a loop over files give one path too.

**Fix.** The exception is gone. The endings of browsers' and HDFS's unfinished copies count as well.

**Cost.** A whole file with a hidden name, or a folder with one, must be renamed first.

**Test.** `FilesTest.anUnfinishedNameIsRefusedThoughItIsTheOnlyPath`.
