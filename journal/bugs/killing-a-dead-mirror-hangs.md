# killing-a-dead-mirror-hangs

**Found by** `MirrorEndToEndTest`, which stood still for a quarter of an hour on a busy machine with 32,768 pids.

**Cause.** `LocalMirror.kill` called `Process.onExit` on a mirror that had long ended. The JDK then watches the pid, and by then that belonged to a thread
of one of the test's nodes. A thread dump showed the JDK's reaper polling it. Only tests and benchmarks start mirrors this way.

**Fix.** A mirror that has ended is left alone. There is no test, since a test cannot choose a pid.
