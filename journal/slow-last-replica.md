# A tile's last replica, on a slow disk

## The problem

With two of five nodes dead, a few shards have one replica left. If its disk takes 20 operations and 2 MiB a second, alerts stood until a dead
node returned: [109 and 117 s](fault-tests.md#why-five-voters-wait). The contract's minute does not apply there, but `Soak` asks for it, and the
cause was ours. Cold reads had taken all four workers, so the replicas could not append.

Our rig on one machine had missed this, because its page cache stayed warm. It now drops the slow node's files from the cache each minute, hot
pages too, and then failed alike. The leader is killed for 90 s, just after a crowded exposure that ends a burst. Each figure is one run's
worst wait. A wait of over 90 s ended only because the dead leader came back.

| code | burst to exposure 91 | to 139 | to 223 |
| --- | --- | --- | --- |
| `170eef1` | | 115 s | |
| Reads have threads of their own, and are dropped once their asker has left; the scrub rests nine times as long as it reads | 96 s | 95 s | |
| The index is read up to 32 leaves at a time | 47 s | 62 s | 95 s |
| Merges write and sync 8 MiB at a time, not 32; a node counts as slow for all of a slow call | | 83 s | 103 s |
| Those smaller merge steps, and a slow call is given up at once for one of only the shards that no other holds | | 45 s | 65 s |
| `62760cb`: that call is narrowed only once half of it is answered elsewhere; merges rest for a minute after an election | | | **109 s** |

The runs scatter by more than some of the steps, most likely with the moment at which the cache is dropped. The last ran at a load of about 50.
On separate machines, [run 12](fault-tests.md#run-12-readers-and-compressed-entries) published the exposure 64 s after the kill, where run 11 had 108,
but **its subscribers had it no sooner.** So we have shown that the tiles keep up and that reads are larger, and no gain in the wait after the full burst.

## What we learnt

**The fix that we had planned was not enough.** With threads of their own the replicas kept up, and the wait stayed. Only then did we read the
disk's counters: 20 reads a second, of **5 KB each**. Every leaf of the index was a read of its own, and our advice to the kernel, which stops it
from reading far ahead, also stopped it from joining them. So a disk of 2 MiB a second gave 100 KB. Leaves lie together in the file, and a cursor's
keys are known beforehand, so it now reads the wanted ones together, and reads became about ten times as large. Merges and scrubs had the same fault.
We should have looked at those counters two runs earlier.

**A slow node kept its whole batch.** When it was late, its other shards were asked elsewhere, but its own call could only end whole. So it read
all the shards for which it was first choice, where about six were needed.

| option | verdict |
| --- | --- |
| Let a read expire after a fixed time in the queue | Not built. A busy node would drop work that is still wanted, and do it again |
| **Pass the caller's cancellation on to the handler** | Chosen. The transport already sent it. A shared read is dropped only when all its askers have left, which a review found missing |
| Narrow the call as soon as one shard has no other replica (`03021b8`) | Best on the rig, but a model of 3,600 seeded cases showed what it costs elsewhere: with two loaded nodes and one dead, 5.4 s for 3.0, and a replay that failed at 45 s where it had ended at 32 |
| **Narrow it once half of it has been answered elsewhere** | Chosen, because those cases are inside the promise and this one is not. In the model none of the named cases is slower. Of its seeds, 2 newly time out, and a few more no longer do |
| Stop merges while live reads are slow | Not built. On a disk that is always slow they would never run, and reads would get slower still |

## What it costs a sound cluster

`170eef1` and `baeb2b5` ran `./skytile bench` in turn on 30 cores, with seeds 101 to 103, and every run passed its check. The second also has
[the compressed entries](narrow-links.md#fewer-bytes-and-a-shorter-stay). From a cold cache, and beside other work, an ordinary exposure took 0.29 s in one run
of the first, and 0.23 and 0.32 s in two of the second.

| | `170eef1` | `baeb2b5` |
| --- | --- | --- |
| ordinary, wait, ms | 74, 85, 86 | 81, 82, 74 |
| crowded, wait, s | 0.50, 0.55, 0.52 | 0.60, 0.56, 0.52 |
| crowded, upload, s | 0.12, 0.14, 0.13 | 0.15, 0.13, 0.12 |
| backlog, s | 2.40, 2.38, 2.09 | 2.09, 2.01, 2.06 |
| sustained, thousands a second | 635, 688, 698 | 758, 797, 714 |

Backlogs and sustained loads were faster in each pair. A crowded wait was longer in two, by 0.10 and 0.02 s.

## What is left

The disk is at its cap throughout on our rig, and we do not see a minute that holds there. An election with the slow voter takes about 30 s: 15 for its vote, which
waits behind other syncs, and the rest to take the last exposure. Six shards of a crowded field with 18 visits hold about 30 MB of history, which
is 15 s more at best, before the index and the next exposures' anchors.

We kept [the brake's signal from the tiles](brake.md#the-tiles-fall-behind-too). Without it such a replica stops at its bound on memory, and it costs
only a burst's pace, before the acknowledgment. We did not measure it again without.
