# swapped-sky-file-changes-limits

**Found by** an independent test of caches. With one `.sky` file copied over another, a node served an alert without its upper limit, and stayed ready.

**Cause.** The file's checksum showed that it was whole. Only its name said which exposures and which history it was of.

**Fix.** The file holds its own name, and one under another name is made again from the pages. Checking the ids inside would have missed a file with no coverage, and one of another history.

**Cost.** Files of earlier releases have no name inside, so the first start reads the register's pages once. Those releases skip the new field.

**Test.** `SkyIndexTest.aSkyFileWithAnothersBytesIsMadeAgain`.
