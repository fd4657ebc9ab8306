# The log: Ratis, with our own transport and replicator

## The problem

"Saved" means synced on a majority, and everything else follows the log. We wanted 13 MB committed in about 60 ms, a
tiny entry in 1 to 2 ms, followers that hear of a commit at once (they serve slices), and a new leader in about a
second. The guard ([voter-guard.md](voter-guard.md)) must also be able to hold back any Raft call, in either direction.

## What reading Ratis 3.3.0 showed

We read the server's source before writing against it. Unless it says "seen", a row is from reading, and the remedy went
in without the fault being provoked.

| in Ratis | what we do |
| --- | --- |
| A quorum read asks nobody if the commit index has not moved since the last one, so a deposed leader answers | Our own read: one round of heartbeats sent after the call (`Quorum`) |
| A follower's match index never falls, so a wiped follower still counts as holding what it has lost. We first wrote here that it is not refilled either, which was a misreading: `getNextIndexForInconsistency` does go back below that index | Our replicator believes the follower |
| A new commit index waits for the next append or heartbeat | A heartbeat goes as soon as a follower holds a committed entry |
| A repeated append is acknowledged before the first is synced, and so may one be just after a truncation | Replies wait for all earlier writes, and check the synced index (`Inbound`) |
| An append's term is checked under the lock, and its entries are added outside it, so a vote can come between | One thread hands over all calls |
| No folder is synced after a segment is created or the vote file is renamed | We sync it |
| By default a corrupt segment stops the start. With the corruption policy `WARN_AND_RETURN`, which we had overlooked, Ratis goes on with the entries that it could read. The files of term and voters have no checksum | We cut the log to its sound part and write both files anew (`Segments`, `LogFolder`) |
| An installed snapshot is not synced, and carries the leader's newest voters, which the next append removes if the snapshot lags | The snapshot holds the voters of its own time. A follower stops Ratis, writes it and starts again |
| The leader checks for its majority only when idle, and commits nothing that its own disk has not synced | `Lead.tick` steps down or hands over |
| The server closes for good after a pause of 60 s | The threshold is raised. Seen: a leader paused for 70 s followed again at once |
| A leader that stepped down may not stand for 10 s | 1.5 s |
| Each commit is recorded by a further entry | Off |

## Options

1. **Ratis's gRPC, with an interceptor.** Not built. It can screen calls that come in, but not a candidate's going out,
   and the first three rows above would need a subclass of an appender that is tied to a final transport class. It also
   brings a second TLS stack.
2. **Ratis's default appender over our network.** Not built. It waits for each batch, heartbeats included.
3. **Our network and our own replicator**, about 300 lines. Chosen. Ratis keeps elections, the commit rule, changes of
   voters and the segment files. The log has its own connections, so that 880 MB of alerts never delay a heartbeat. A
   test can also cut links in one direction inside one process.

Every trouble (a failed write, rot, a snapshot from the leader, removal) ends the same way: close Ratis, read the
folder, pass the guard, start again. It costs about a second, mostly Ratis's writer noticing the close, and leaves one
recovery path.

## Figures

Three voters in one JVM, mutual TLS on loopback, all on one disk. The 32-core machine was shared, with a load average
of 36 to 76. The ranges are of the medians of five rounds in two runs; the first round of each is a cold JVM.

| | median | target |
| --- | --- | --- |
| a 50-byte entry, committed | 1.9 to 4.3 ms | 1 to 2 ms, met only warm |
| the same, applied on all three | 2.6 to 7.3 ms | |
| 2 MiB | 18 to 27 ms | |
| 13 MiB | 71 to 126 ms | about 60 ms, missed |
| a quorum read | 0.15 to 0.62 ms | |
| sustained, large entries | 85 to 191 MiB/s | |
| sustained, tiny entries | 4,800 to 11,500 a second | |
| heap of all three, after each round of 575 MiB | 205 to 268 MB | |

`dd` took 48 ms to write and sync 13 MiB once on that disk in the same minute, and the three voters write it three
times, so the disk is the likely limit. The largest share of Java time, 14%, is Ratis's CRC, which does not use the
CPU's instruction. The worst tiny commit, 220 to 420 ms, came in each round that followed a trim of 575 MiB; Ratis
deletes segments on its writer's thread.

On three processes, from the fault until another node acknowledges an exposure, with timeouts of 600 to 900 ms and
heartbeats every 100 ms:

| fault of the leader | runs | median | range |
| --- | --- | --- | --- |
| killed | 8 | 1.0 s | 0.83 to 1.38 s |
| paused | 20 | 1.0 s | 0.68 to 1.51 s |
| every sync takes 400 ms | 2 | | hands over by the fourth exposure, the worst of which took 2.35 s |
| syncs hang | 1 | 2.7 s | |

With three nodes and the benchmark pinned to two cores, loading and sending exposures of 120,000 detections, collections
paused the nodes for up to 0.59 s and there was no second election. That is why the timeouts are no shorter.

## Wrong guesses

- **That a term in memory and not on disk means a failed write.** Ratis raises its term under a lock on a wrapper
  object, not on the server, so the check fired during ordinary elections: ten needless restarts in 40 random runs, all
  of which passed. Counting the kinds of log line found it. The term must now stay unwritten for ten seconds.
- **That Ratis's helper for a higher term was safe to call.** It takes the server's lock, which a leader that steps down
  holds while it waits five seconds for the replicator. One failover in five took 5.6 s. We call what it wraps.
- **That each voter could act on the operator's command by itself.** Each asked the others while they restarted, found
  no majority and dropped the command. One node now decides, and sends the decision.
- **That the network would keep order.** It interleaves large messages, so a follower holds early entries back until
  those before them come.
