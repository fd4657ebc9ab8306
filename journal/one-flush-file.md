# One flush file for a node

## The problem

A flush wrote a run and a manifest for each of 256 shards: 1,035 syncs, and runs of 9 KB after an ordinary exposure. On an ordinary disk that was most of
what a slow follower or a backlog waited for. Rules had grown around it: three flushes at once when behind, one at once when slow, and a minute without merges after an election.

## How a flush is committed

The rows were easy: one file, with each shard's usual run as a section. The question was how 256 shards learn of it with a few syncs.

| option | verdict |
| --- | --- |
| Sections describe themselves, and count if they continue their shard's manifest and generation | The plan, and not built. A section rests on a manifest that may only have been found, whose rename a power cut can still undo, so each start would rewrite 256 manifests. A found flush file has the same doubt about its own name, and cannot be rewritten cheaply |
| One manifest for the node, and none for a shard | Each shard's merge would rewrite all of it: 256 times 130 KB or more for a round. Backups and loads would need a second form |
| **Two places for a shard's whole manifest, its own file and the node's list, and the higher sequence wins** | Chosen. Nothing continues anything, so a failed write needs no thought: whichever survives is a whole state. One write of the list makes all shards sure after a start |

Every shard rests on the list, so it is stored twice. One lost list would otherwise have a node copy terabytes. For the same reason a section is opened
at its first read: a lost flush file then costs 256 patches, and keeps no shard shut.

Under `strace`, a node with 256 shards made **8 syncs** for a flush of 288 MiB: two of the file, one of its name, two of the register, and three of the list. A flush of under 4 MiB makes 7.
The first flush of a process makes three more, as it writes a list beforehand. The list was 130 KB.

On a slow disk one large sync would hold up a vote, and free no memory for a minute. So a flush syncs 4 MiB first, sizes the rest by that speed, and commits what it has after two seconds.
That replaced the rules for three flushes at once and for the minute's rest. `isDiskNeeded` and `dropUnflushed` stay, since they guard against bytes, and `ShardMaintenanceTest` and `SlowVoterTest` demand them.

## What the tests found

- **A first own run could outlive its shard's own manifest.** That empty manifest's sync failed, the process restarted and found it, wrote a run, and lost power. Format 2 had the same hole, harmlessly,
  since such a shard held nothing. Now it holds sections. Seed 684 of `NodeFlushModelTest` found it, beyond the 300 that the suite runs, so it has a test of its own.
- **A lost decision was still not worked out again**, though we had just mended that. The register's rows were served all or nothing, like the slices. The test had passed only because the old flush synced the register
  before it failed on the full disk.

We planted 18 bugs: each of four syncs left out, a wrong winner or tie, files not kept for a failed list or a found manifest, entries not carried or not dropped, an unreadable list overruled, an
overtaken or closed shard committed, and others. `NodeFlushModelTest` and `FlushDamageTest` caught 17 at once. The last was the hole above, which its own test now catches.

## Columns, by themselves

A slice was Avro records, parsed for its sums, parsed again for the run, and copied at each join in memory. Now it is the gathered columns, and a join merges only an index of 16 bytes a row.
We had planned to work out the sums in the cut. But no alert of the exposure needs them or the shifts, so both wait for their first use, and the wait for alerts has no trigonometry left.

`WritePathBenchmark crowded FOLDER 256` on one thread, in milliseconds an exposure. There was one run of each, side by side on a shared machine, with the same decisions. The last row ran apart, and merges as in a backlog.

| commit | propose | slice | append | flush | merge |
| --- | --- | --- | --- | --- | --- |
| 71f57ed, before | 218 | 75 | 98 | 243 | 586 |
| f4479d7, columns | 213 | 46 | 3 | 189 | 436 |
| 8869a06, one file and [later merges](merging-by-day.md) | 336 | 37 | 3 | 170 | 66 |

Columns change no merge, so that column shows the noise. This benchmark makes no syncs.

## Not built

A form of its own for sections. A flushed detection takes 69 bytes, since a block of one has an index entry to itself. Plain columns would take about 46 by our arithmetic, for a third way to read.
