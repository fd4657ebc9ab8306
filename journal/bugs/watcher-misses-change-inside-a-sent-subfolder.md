# A write inside a sent subfolder went unnoticed

**Found** by an independent test of the watcher. A chip file grew after its exposure was saved, and nothing was said.

**Cause.** An entry is known by the size and time of its paths, and a subfolder's do not change when a file in it is written.

**Fix.** The log also keeps a fingerprint of the files at any depth, which is compared for the last three entries that were sent.

**What lost.** With the deep fingerprint as the key, each start would examine every file that was ever sent, and no line of an old log would
match.

**Test.** `WatcherTest.aWriteInsideASubfolderThatWasSentIsReported`.
