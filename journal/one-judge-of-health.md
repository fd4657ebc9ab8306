# One judge of health

## The problem

Each fault test of release 1.1 had been answered with another rule, until 26 places had an opinion of "slow" or "gone". They did not
share what they knew, and each new leader began with none. A frozen node cost its subscribers 15.7 s. With every replica of a shard dead,
the lead went round every 5 s, and each leader restarted the 30 minutes after which a node is replaced.

## Options

| option | verdict |
| --- | --- |
| **One table on each node, and a few named times** | Built. [The manual](../docs/internals/health.md) has both |
| The log's rules in that table too | Not built. They judge replies on the log's own connections, on its own threads, and must work while the control thread is busy |
| Absence recorded in the log | Not built. The leader's answer to a voter's heartbeat carries it, with no entry and no clock |
| A rest after each hand-over | Dropped. The lead now goes only to a voter that has what the leader lacks, so it cannot go round |
| Clients that leave after 2 s of silence | Not built. An election or a narrow link would move them all. They ask their node, and leave only for one that says it is fit |

## The count

| | release 1.1 | now |
| --- | --- | --- |
| rules that judge a node slow or gone | 26 | 21 |
| rules that depose a leader | 5 | 4 |
| literal times in the cluster, log, ledger, control and resolver code | 73 | 24 |
| the same with replicas, streams and look-ups | 97 | 44 |

The times are lines that one pattern finds in both trees. Another 19 lines now derive a time from the named ones, so there are fewer
numbers to keep in step, but not that many fewer waits. The 26 is the earlier review's count, and the 21 are:

- in the table: heard, silent, slow and absent;
- on any node: a quiet leader, an election under way, lost touch, tiles that lag, a voter busy with older files, its own slow file writes, its own slow flushes, and a silent connection;
- on the leader: a fresh report, and a lack of replicas or rows;
- in the log: a follower in touch, a slow disk, a slow link, a slow vote, fruitless elections, no leader, and Raft's own timeout.

So there is one table, but not yet one judge.

## The size

The aim was less code than the release had. **That is missed by far.**

| lines | release 1.1 | now |
| --- | --- | --- |
| consensus (`save.log`, `rejoin`, `raft`) | 3,795 | 4,372 |
| `save.ledger` | 1,055 | 1,999 |
| `save.access`, once `feed` | 1,267 | 2,505 |
| `control` | 684 | 1,393 |
| `save.files` | 0 | 788 |
| `save.register` | 0 | 1,434 |
| together | 6,801 | 12,491 |

Between the two, the same packages had 8,307 lines just before exposure files, with modules, tagged messages and digests already in.
Files with receipts and a register on disk are larger than the brake and a register in memory. A search for repeated code in these packages found only
constructors. What could still go is the reading of format 1, which is promised, and the rules against a slow leader, which only runs on separate machines could show to be needless.

## Four stalls

| stall | now | seen in |
| --- | --- | --- |
| Every replica of a shard is dead | The lead stays put, and the absence adds up over elections | `DeadShardTest` |
| The disks fill while a node is away | Files stop waiting for it, then uploads are refused, and alerts are served throughout | `scripts/check-full-disk`, on real processes |
| A different bad shard on each of two nodes | Replies are by shard | `BadShardsTest` |
| A snapshot has a saved exposure without its rows | No new snapshot does. One of format 1 says so in `status`, and `go-on` cuts it off | `StuckVotersTest` |

**The run on full disks found a fifth.** The node that returned took the leader's snapshot, and then stayed "catching up" for ever. Heartbeats
still named its old last entry, and each refusal voided the probe that would have found the new one. Any new entry broke that rhythm, so
only an idle cluster showed it, and a cluster that refuses uploads is idle. Large entries had hidden it, since their segments were soon purged. The simulation
has no Raft, and could not have found it.

## A slow disk, and then the leader dies

On separate machines, a follower with 20 operations a second did not slow a burst. But when the leader was then killed, there was none for 19 s, and the next
exposure took 16 s. Six elections had to fail before the log restarted with longer timeouts, and the disk's queue was full of catching up.
It was repeated on one machine, with a preloaded library that queues one node's syncs at 0.45 s each. These are single runs, at a load of 90 to 180.

| | no leader, s | the next five exposures, s |
| --- | --- | --- |
| before | 22.3 | 12.5, 10.8, 9.5, 12.6, 9.4 |
| votes asked for ahead; upkeep and the log's record of its floor give way | 11.5 | 7.8, 9.0, 5.5, 3.3, 4.0 |
| also one flush at a time, and the rest outlasts the election by 2 s | 7.7 | 4.7, 4.0, 4.2, 4.1, 3.6 |
| the same again | 6.3 | 3.5, 4.0, 3.3, 3.3, 4.0 |

An exposure's own syncs take 3.3 s there, so the target of 1.5 times that plus 3 s is 8 s, and **10 to 12 s misses it**. What is left is two slow votes, the first of them behind a flush,
and a new log segment. Asking ahead in the very first election would save one vote. That was not built, since a voter's term would then rise before a majority had granted the pre-vote.
Longer timeouts from the start would slow every other failover. This added two rules, which the count above includes.

## A thousand nodes

`LeaderLoad` runs 1,000 simulated nodes with 4,096 shards, and adds up the processor time of the leader's control thread. It leaves out
Raft, TLS and subscribers. This is one run, on a busy machine.

| phase | busy | longest task |
| --- | --- | --- |
| starting | 13% | 52 ms |
| idle | 17% | 11 ms |
| two exposures in 6 s, each in every shard | 32% | 41 ms |
| the leader dies | 12% | 9 ms |
| it is replaced | 14% | 19 ms |

Three things had cost nodes times shards, or seconds, on that thread. Every `/readyz` and every new stream asked for all nodes' status. Each new map was
encoded once for each node. And placement was planned there. A node still receives the whole map when it changes.

## Shards enough to grow

Shards are never split, so the default must suit the largest size. With 64, a hundred nodes hold one or two replicas each, and 36 are first replica of nothing.
With 256 they hold seven or eight. On three nodes an ordinary exposure took 1.05 and 0.98 core-seconds with 256, and 1.08 and 1.03 with 64, in alternating runs on a busy machine.
The price is four times the syncs in a round of flushes, which was not measured on a slow disk. A cluster that is founded on one or two nodes keeps 64.
