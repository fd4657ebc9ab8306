# A node of `cluster up` ended and left no trace

**Found by** an upgrade test, in which [a node vanished during a backup](unexplained-stops.md). It has not been seen again, and we did not reproduce it. **Why it ended is still unknown.**
A node logs every end of its own, so a signal from outside is likeliest.

**Cause of the missing trace.** The launcher logged a node's exit status, but `cluster up` ends long before its nodes.

**Fix.** `cluster up` and `start-node` leave a small process, `ExitWatch`, beside each node and broker. It waits on a pidfd, and appends the status to the log.
Since Linux 6.15 a pidfd gives the status to anybody. An older kernel has it only until the process is reaped, so there the line may have only the time.

| option | verdict |
| --- | --- |
| A shell that stays as the node's parent | Tried earlier. A supervisor that adopts orphans could no longer wait for the node's pid |
| The node logs its own status | It misses the very cases that leave no trace, such as a kill by the kernel |
| Tracing the node with `ptrace` | Every signal, of which a JVM takes many, would wait for the tracer |

**Cost.** One idle JVM for each local node, with 47 MiB resident.

**Test.** `ExitStatusTest.soHasOneThatOutlivesItsLauncher`.

**A second reader** went through the ways in which a node ends itself. No cause that has been fixed since fits. An exhausted heap, a Raft that does not close and a crash of the JVM each leave a line or a file, and this end left neither.
One end is silent by design: a node that was started for a test or a demo halts, with status 0, when the process that owns it ends. Its fellow nodes would have gone with it.

**An attempt to show it.** The node had been in an upgraded cluster with one replica, after two exposures of 2,000,000 detections. `ArchiveEndToEndTest.noNodeEndsThroughRepeatedBackupsBesideItsLargestUploads` has two nodes with one replica and the least memory.
It takes four backups, each beside a replay and the largest upload that such a node accepts. Each must succeed, and both nodes must still run. It passed on three shared cores, at a load average of about 200.
So it is an ordinary test, and **this bug has no expected failure**. We did not try the upgrade or the full size again.

**For 5.0.0** we did not run the scene again. With no trace to go by, one more passing run would show nothing, and `ExitWatch` will give the status if it recurs.
The one event, on a shared host, is still all that supports this bug: no later entry of the journal reports another. But nothing shows its cause either, so it stays open.
