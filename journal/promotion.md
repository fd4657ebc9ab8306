# Promoting a mirror in place

## The problem

A mirror could become a cluster only by `backup` and `restore`, which copy every tile twice. At ten years' size that was estimated at 13 to 24 hours without alerts.
Yet a mirror's shards and register already have a node's formats. It lacks only a log, and one position: after a kill its shards end at various flushes, and its register can be far ahead of them.

## The choice

A promotion makes the folder that a restore would have left, in the mirror's own place, and renames it. Founding, the loss, receipts and the 409s are then a restore's code, unchanged.

1. `Settlement` applies the exposure files up to their first gap, and cuts back any shard that is further. Each step leaves a mirror.
2. The file `contents` records the base, the riders that wait and the loss. Then the folder's label is renamed, which is the point of no return: no release takes a folder that has data and no mirror's label.
3. The register is cut and moved among the shards, and one rename gives all that to the node. The cut comes after `contents`, or a second run would miss the riders and the ids of the rows that it took.

| option, none of them built | why not |
| --- | --- |
| Hard-link the shards, and leave the mirror usable | Its supervisor would restart it, and it would serve the old site's history beside the new one. Its links would also hold a second survey's worth of disk as the cluster merges |
| One store of exposure files for nodes and mirrors, so that the node applies them | The new log would have to begin with an entry for each unflushed exposure, which is a second way to found. Reading the files offline is one short function. The price is that a mirror that is behind copies runs, as after a restore |
| Start the mirror's own logic without an upstream, and wait | It retries for ever by design, so nothing says when it has got as far as it can |
| On another file system, copy, or leave a link to the mirror's folder | A copy takes the hours that this was to save. With a link, the only copy of the survey lies in a folder that looks disposable. So it is refused, and the message names a `--dir` that works |
| Take an existing cluster's folder or settings, as `restore` does | A mirror does not know its cluster's id, so it could not tell the old cluster's plan from a new one |

A cluster on loopback can never add another machine, so the command has `--host`.

A shard used to be cut back, for `--rewind`, by writing it anew. It now keeps the runs that end before the cut, and writes only a level that lies across it. That was not timed.
A shard that has merged its whole past with a gap that others lack is still written whole.

## Timings

Each mirror was killed with 1.2 million detections in its last six exposures. The machine had eight shared cores under heavy load from other work, so the wall times are upper bounds, from one run each. Nodes skipped their warm-up.
The large mirror began with links to a loaded node's files, since its first copy took the register at only about 1,000 rows a second.

| mirror | `promote`, wall and processor seconds | `cluster up`, wall and the node's processor seconds |
| --- | --- | --- |
| 107 exposures, 1.3 million detections, 256 shards | 4.7, 15 | 7.2, 14 |
| a million exposures, 41 million detections, 4,096 shards in 11,365 files | 19.8, 95 | 95, 183 |
| the same, with one listing of the folder | 10.3, 31 | 15.0, 34 |

With the usual warm-up, the two commands took 27 s together on the large mirror, and 30 s on the small one while the machine's load was twice as high.

The guess was that the register would be the cost that grows, since a mirror keeps no count of its alerts and no list of its riders, and so all heads are read. The larger cost was opening shards: each one listed and synced
the whole folder, which is quadratic. One listing now serves every shard's first survey, which speeds up any start of such a node.
What remains grows with the exposures and the files, and not with the tiles' bytes.

## Totals beside the pages

A made-up mirror of 5.1 million exposures, in 5,000 pages with 256 empty shards, showed the register's part: about 6 µs of processor time a row. Each group of 32 pages already had a derived `.sky` file with its riders.
That file now has the group's totals too, so a promotion reads those files and at most 31 pages. A single running total would be smaller still, but every cut and rewind would have to mend it, where a sky file is named by its history.

| at a machine's load of 70 to 100 | `promote`, wall and processor seconds |
| --- | --- |
| every head is read | 24, 35 |
| sky files without totals, as release 3 wrote them | 24, 38 |
| with totals, and under a profiler | 12, 10 |

Most of what is left is the JVM's start and the new cluster's set-up. The node then took 13 processor seconds to be ready without its warm-up, and 10 to 22 s on the clock. The warm-up adds up to 20 s on so busy a machine.
The price was that [a flipped bit in an old page passed](bugs/promotion-accepts-a-damaged-page.md). A mirror's groups that release 3 wrote are still decoded whole.

## From the command to the first exposure

Every page is now checked, and no row is decoded. With a made-up register of 4 GiB in 1,000 pages, `promote` took 6.8 s and `cluster up` 8.8, at a load of 60.
That disk read at 3 GB/s or more, so this shows only that the check costs little processor time. With 189 chips an exposure, ten years make a register of about 50 GB.
**So the aim of 30 s at any size needs a disk of over 3 GB/s by then.** We chose that over founding a cluster that cannot build some alerts.

The rehearsal was the largest cost, and the survey is down while it runs. A lone node now skips it at its first start after a loss.

| each a single run, on shared cores | the machine's load | `promote` | an exposure is accepted | its alerts are held |
| --- | --- | --- | --- | --- |
| with the rehearsal, 0.3 GiB | 190 | 5.1 s | 28.7 s | 29.1 s |
| the same, 0.4 GiB in 4,096 shards | 150 | 9.9 | 37.3 | 38.2 |
| without it, 0.6 GiB | 60 | 5.6 | 16.2 | 20.8 |

The loads differ, but in all three runs other nodes' rehearsals took their full 20 s. The price is in the last column, which includes a replay of the exposure before. That had the mirror's bytes.
