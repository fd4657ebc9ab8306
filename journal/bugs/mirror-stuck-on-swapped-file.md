# A mirror stopped for good at a file with another exposure's bytes

**Found by** an independent test of caches and mirrors.

**How it showed.** After a kill it stayed at the exposure before that file, and logged an error about the wrong exposure without end.

**Cause.** A read checked only the checksum. The mismatch was found later, where nothing marked the file as bad.

**Fix.** Each read from disk checks rows against their id and hash, and a decision against its rows and its hash. A file that fails twice is done without, like any damaged one, and is not passed on to other mirrors.

**Cost.** A hash for each file that is read from disk, and a read of the rows for a decision that another mirror asks for. Recipe 1 has no hash of its decisions, so there only the count of rows is checked.

**Test.** `MirrorSimulationTest.aFileWithAnothersBytesIsDoneWithout`, for both kinds of file.
