# Two copies of Snappy's library were left after the fix

**Found by** the last fault record of release 4, which killed processes several hundred times.

**Cause.** [The first fix](killed-process-leaves-snappy.md) deletes the file once it is loaded. It was there for the 30 ms in which Snappy writes, compares and loads it, and for longer on busy cores. A kill at first sight of the file left it both times that we tried.
We first guessed at a process that the fix had missed. But a running node, mirror, broker and watcher, and `listen` in its three forms, had no such file. So a kill during a start fits the record's two, though nothing says whose they were.
The libraries of Zstandard, Netty, Ratis and LZ4 unpack themselves in the same way.

**Fix.** The build unpacks them all into `native/` beside the jars, for x86_64 and aarch64. The launcher names its platform's folder in `java.library.path` and `org.xerial.snappy.lib.path`, and each JVM passes both on to those that it starts.
Every loader looks there first, and unpacks its own copy if the file is missing. So a node still outlives its build's removal, and `-DZstdTempFolder` still works where it is needed.

**What lost.** `ZstdNativePath` has no such way back. A loader of our own is more code for the same result. Deleting others' files at a start could take one from under a process that is about to load it.

**Cost.** 14 MB for each build and unpacked release.

**What stays.** Other platforms, such as musl and macOS, unpack as before, and so does a user's own program with the Java client. We saw that the aarch64 files are for that processor, and did not run them.

**Test.** `NativeLibrariesEndToEndTest` starts a node through the launcher, and requires that the temporary folder was never written to. Without the unpacked files it is.
That replaces `NativeCodecsTest.norDoesAKillAtAnyMoment`, which made the same check of a JVM that no launcher had started.
That one also read two Snappy files and one of Zstandard, which its successor at first did not. The node now reads all three, as watchlists.
`ingest` cannot serve for this, since it makes a spool file in that folder, and unlinks it at once.
