# A voter behind a narrow link

## The problem

In [run 10](fault-tests.md#run-10-every-voter-counts) a follower at 5 Mbit/s fell 335 MiB behind. We guessed that its replies queued and
[the brake](brake.md) let go. That was true, and the smaller part. Its samples showed that its log had gained 20 MiB in 250 s, on a link that
carries 150.

A rate limit alone on loopback had shown nothing. So we joined two network namespaces by a small program that adds the delay of 200 to 300 ms
and the 5% loss too, has a queue of 0.5 to 5 s, and counts bytes by port. `Soak` sends a burst, and the leader is killed for 100 s just after a
crowded exposure of 15 to 18 MiB. At `8a04998` the waits were 138 and 116 s, and ended only because the dead leader came back.

## Four causes, each hidden by the one before

| cause | how we knew | change |
| --- | --- | --- |
| The tiles asked both other voters for the slices that their own log lacked: up to 25 MB from each, given up after 30 s and asked again | Half the link or more went to the peer port, even with no leader | The others get 3 s. After a miss, the tiles wait for their own log for a minute |
| Heartbeats waited in the kernel behind 4 MiB of entries | Eleven exposures passed in a few seconds, while the voter's log was moving | Bulky requests have a connection of their own |
| A lost packet on a full link still gave silences of over 5 s | The same, with a deep queue | A voter whose replies were slow counts for 30 s |
| The node's streams fetched alerts from other replicas, 32 windows from each of two | Logging each bulky reply. The log got 0.1 MiB in 9 s | Its streams wait for its own replicas, and are cut once those are 2 s behind |

A crowded exposure also waits until the voter lacks under 2 MiB, and not 8. That takes 6 MiB, or about 11 s, off the catching up.

## What did not work

- **A longer silence for a voter that was far behind at its last reply.** The brake keeps a voter just at that limit, so half the time it was not.
  The time that a reply takes is the better sign, and a sound voter never gives it, so its death slows a burst for only 5 s.
- **"Wait for the own log while it has moved in the last minute."** A review showed that this waits a minute for a log that has stopped. And the
  log does not move while a new leader catches it up, which is when the link matters most. It now needs only to have heard a leader.
- **Streams that wait for any local replica.** With a full disk they waited for ever, where another node could have answered.
- **Leaving the rule for "behind" at 10 s.** With its link spared, the node kept up better, and so kept its subscribers. At 10 Mbit/s one
  lost about 35 s there and then met the election, for a wait of 63 s.

## What we chose not to build

- **Acknowledge only once published, while a voter is slow.** That would keep the promise's words on any link. But no alert would come sooner,
  and the wait that we report would shrink for nothing.
- **Voters that always follow their own log.** It is simpler, but a slow disk would then delay tiles that the network could have served at once.

## What that gave

Waits at the slowest subscriber, on that rig. Each is one run, and their queues differ.

| link | `8a04998` | as the changes came | `6b2aa6f` |
| --- | --- | --- | --- |
| 5 Mbit/s | 138, 116 s | 48 to 112 s, in the ten runs that we let finish | **72 s** |
| 10 Mbit/s | not run | 48, 63 s | 32, 44, **64 s** |

The voter now caught up at about the link's rate. It must take the last exposure whole before anything is committed: 18 MiB need 30 s at 5 Mbit/s
with nothing else on the link. On separate machines, [run 11](fault-tests.md#run-11-the-brake-follows-the-tiles) gave 26.6 s at 10 Mbit/s, and **61.4 s**
at 5, which broke the promise.

## Fewer bytes, and a shorter stay

We had written that little was left to gain. That was wrong twice. Run 11's samples show that the slow log gained only 5 MiB in the first 25 s after
the kill, just as the tiles made their once-a-minute try of the other voters. And nobody had tried to compress the entries.

| 1 MiB pieces of | Zstandard | every eighth byte together, then Zstandard | the same, then deflate |
| --- | --- | --- | --- |
| a crowded simulated exposure | 0.75 | 0.55 | 0.55 |
| its object ids | 0.88 | 0.73 | 0.69 |
| real ZTF detections | 0.77 | 0.63 | 0.60 |
| ms a MiB, for the first | 3.1 | 1.5 | 15 |

We took Zstandard, and a review showed that a voter then could not start without room to unpack its library. So it is the JDK's deflate, at 15 to 19 ms a
MiB on the leader, and only for a follower that has not shown itself quick. The log on disk is unchanged. The try of the other voters is now put off for
as long as the own log keeps bringing slices a second late. `TCP_NOTSENT_LOWAT` would make a try cheap instead, but needs Netty's native transport.

**The first run with those waited 121 s,** and showed a loop that we had not seen. During a long election every node cuts its streams, and afterwards
subscribers land on whichever answers first. Those on the narrow node filled its link, so the leader heard nothing for 5 s and resigned, and the narrow
node won the lead. The subscribers meanwhile bore the trickle for 15, 30 and 60 s. Exposures were published within the minute, and not delivered.

| option | verdict |
| --- | --- |
| A node that takes its link for narrow refuses streams | Not built. Between two nodes, each looks narrow to the other, and one wrong guess would turn away every reader that knows a single address |
| **After a cut, a client gives the next node 5 s, then 10 and 20** | Chosen. It needs no node to know anything |
| **A leader bears 15 s of silence from a voter that was lately slow** | Chosen. If that leader is really cut off, its subscribers stay 10 s longer |

At 5 Mbit/s on the rig, five runs with queues of 0.5, 0.5, 1, 2 and 5 s then waited 47, 34, 28, 32 and 57 s, still with Zstandard. `170eef1` gave 50 s in one run
with a queue of 2 s. On separate machines, [run 12](fault-tests.md#run-12-readers-and-compressed-entries) gave **58.2 s**, with publication at 25.9.

Still open:

- A subscriber can still lose 30 s on the narrow node. The Java client judges a trickle only between blocks, and only once an exposure's first alert has
  come, and there one block can take many seconds. We have not traced whether that is the cause.
- Any design that needs a majority has some least speed. Ours is untried below 5 Mbit/s, where a crowded exposure's 10 MiB take over 17 s by themselves.
- Any fetch that fails counts as a narrow link, also one that met a pause or a dead leader. For a minute the node then depends on its own log, even
  if that hears heartbeats and cannot write, and on its own replicas, even if their reads hang.
- A node fetches the tiles that it does not hold over the link whatever its width, so five voters are spared less than three.

## What the first changes cost a sound cluster

`8a04998` and `c648207` ran `./skytile bench` in turn on 20 cores of a machine at a load of 11 to 34, with seeds 95 to 100. The old code went first in three
pairs and the new in three. Every run passed its check. Figures are each run's median or total.

| | `8a04998` | `c648207` |
| --- | --- | --- |
| ordinary, wait, ms | 78, 71, 79, 82, 92, 88 | 95, 65, 105, 96, 85, 87 |
| ordinary, upload, ms | 37, 27, 36, 43, 46, 42 | 42, 35, 42, 50, 43, 51 |
| crowded, wait, s | 0.51, 0.42, 0.60 | 0.62, 0.42, 0.55 |
| crowded, upload, s | 0.13, 0.10, 0.14 | 0.15, 0.12, 0.16 |
| backlog, s | 2.31, 2.16, 2.58, 2.77, 2.34, 2.62 | 2.62, 2.43, 3.56, 2.74, 2.35, 2.51 |
| sustained, thousands a second | 645, 728, 625, 598, 639, 630 | 601, 847, 530, 638, 647, 621 |

The waits and rates differ by no more than the load explains. Uploads were slower in eight pairs of nine, by about a sixth, which may be real. We have
not traced it; the second connection is the change on that path.
