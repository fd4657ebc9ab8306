# An old mark vouched for an old log

**Found by** a review of the design, and then shown by an independent test with faults.

**How it showed.** A voter ran once while its `marks-dir` had another owner, and acknowledged an exposure. Its files were
then rolled back, and the folder was mended. The mark from before that run matched the old files, so the voter was let in,
and outvoted the one disk that held the exposure.

**Cause.** A failed write of the mark deleted it. A failure to find the mark's place did not, and promises went on in memory.

**Fix.** Before its first promise without a file, the voter deletes the old mark, or proves that there is none. If it can
do neither, it stays out and names `marks-dir`. Deleting it as soon as the folder fails would be simpler, but a passing error
would then throw away a good mark.

**Cost.** A `marks-dir` that the node's user cannot search now keeps a voter out. A system without a boot id has no marks, and
starts as before. A mark in a folder that the settings no longer name is out of reach, so the manual says to empty it.

**Test.** `HighWaterFileTest`.
