# Two copies of Snappy's library were left after the fix

**Open.** **Found by** the last fault record of release 4, which killed processes several hundred times.

**Cause.** [The fix](killed-process-leaves-snappy.md) deletes the file once it is loaded. It is there for the 30 ms in which Snappy writes, compares and loads it, and for longer on busy cores. A kill at first sight of the file left it both times that we tried.
We first guessed at a process that the fix had missed. But a running node, mirror, broker and watcher, and `listen` in its three forms, had no such file. So a kill during a start fits the record's two, though nothing says whose they were.

**Not changed.** Zstandard's library has the same moment. Ending it takes either native libraries that are unpacked at the build for each platform, or a loader of our own. Deleting others' files at a start could take one from under a process that is about to load it.
Such a kill leaves 280 kB. A second reader found that the first way needs no loader: both libraries take a path, in `org.xerial.snappy.lib.path` and `ZstdNativePath`.

**Test.** `NativeCodecsTest.norDoesAKillAtAnyMoment` is expected to fail.
