# Copying runs as they are

**The problem.** On 100 million detections a plain copy of a node's files, through one socket to a synced file, ran at 777 MiB/s. A mirror's first copy reached 190, a backup 154, a restore 94 and a refill 81.
All four went by pages: the giver unpacked every row, and the taker packed it again. Each shard also cost at least two requests and its own commit, so 4,096 nearly empty shards took minutes.

**What we chose** is in [Copies](../docs/internals/copies.md): an offer of labels, the runs' own bytes, a check of every byte, and one commit for many shards.

## Figures

The aim is 60% of a plain copy, and it is **not yet shown**. These are single runs with 1.2 GiB a node, on eight cores that the whole cluster shared with other work, at a load average near 40.
Each time includes the start of a Java process, and a subscriber's usual wait was 0.17 s.

| | seconds | MiB/s | of a plain copy | the subscriber's median wait |
| --- | --- | --- | --- | --- |
| a plain copy | 1.7 | 683 | | |
| a backup | 5.4 | 220 | 32% | 0.21 s |
| a refill, where a mere restart took 5.4 s | 9.8 | 126 | 18% | 0.26 s |
| the same, from its first commit to its last | 5.1 | 240 | 35% | |

At a load average near 90, with a plain copy at 540 MiB/s, a restore reached 122, and a mirror 66 from its start until it was ready.

With 4,096 shards and six exposures of 20,000 rows, on eight cores of a machine with a load average near 95:

| an emptied node | commits | first to last commit | until the cluster was whole |
| --- | --- | --- | --- |
| 3.1.0 | 2,859 of 4,096 when we stopped | 61 s | over 70 s |
| offers | 13 | 0.6 s | 9.9 s, with the start of the process |

On the same busy cores, with 1.2 GiB a node, a refill cost the taker 5 core-seconds in its network and background threads, and the two givers about 3.5. A restore took 13 core-seconds of user time, and 5 without the optimizing compiler.
So at this size a new process spends more on compiling than on copying. Wall times there varied twofold between equal runs, so the gains of more copies at once (6 for 3 between peers, 12 for 6 in a command) were not measured alone.

The files' times part a copy's start from its copying. These are with 836 MiB a node, at a load average near 60, where a plain copy reached 460 to 550 MiB/s:

| | seconds until the first run | from then to the last | MiB/s meanwhile |
| --- | --- | --- | --- |
| a backup | 3.7 | 2.6 | 320 |
| a restore of three nodes | 5.4 | 6.5 | 385 |
| a mirror's first copy, with no exposures arriving | 5.4 | 3.4 | 245 |
| a refill, from the kill, with an exposure every 5 s | 9.6 | 4.9 | 170 |

A command's start is mostly the loading of classes, and a restore's also 1.5 s for the new cluster's folder. While copying, a restore's threads waited most for syncs, half of them for each shard's first, empty manifest.
Next came closing mapped files, for which the JVM stops each thread in turn. Half of those were manifests, so a file that is read whole is no longer mapped. That gain was lost in the noise.

## With a live subscriber, and with 4,096 shards

These are single runs on ten shared cores, with the sources taken out of the page cache. A subscriber got 40,000 rows about every second. A rate is from 5% of the bytes to 95%.

| 0.6 GiB in 256 shards, at a load of 60 | until 5%, s | MiB/s | of a plain copy | median and worst wait, s |
| --- | --- | --- | --- | --- |
| a plain copy, and the calm wait | 0.1 | 757 | | 0.08, 0.10 |
| a refill | 7.1 | 336 | 44% | 0.12, 0.39 |
| a backup | 2.7 | 279 | 37% | 0.16, 0.20 |
| a restore | 2.1 | 409 | 54% | |
| a move to a fourth node | 7.2 | 142 | 19% | 0.29, 1.16 |
| a mirror's first copy | 4.6 | 107 | 14% | 0.18, 0.33 |

So the aim is still missed. Each taker is a new process on the givers' cores, and its compilers took 14 to 19 core-seconds where its copying threads took about 1.5.
A move also goes in rounds, each of which waits for the map and a flush. The store had just been uploaded, so the mirror may have followed exposure files in place of runs; we did not check.

**With 4,096 shards there was a cliff:** 15 to 24 MiB/s for a refill, a backup and a restore, and 4 for a mirror, at a load of 150. Every run was small enough to come with its offer, so an offer was full at 2 MiB.
Each offer's commit wrote the list of all manifests twice, 5 MB, and held the store's lock meanwhile. A profile by the clock showed most threads waiting there.

| option | verdict |
| --- | --- |
| Larger offers | They come too late on a narrow link |
| Name small runs, and read them later | Each would need a pin, and merges retire thousands of them |
| Let several consignments share a write of the list | It changes the store's commit, for at most 6 or 12 times fewer |
| The taker joins full offers that held all their runs | Chosen. Nothing changes on the wire or in the store. It takes 1/512 of `memory-mib` for each copy |

| 8 million detections in 4,096 shards | commits before | after | seconds before | after |
| --- | --- | --- | --- | --- |
| a backup | 170 | 12 | 18.6 | 8.3 |
| a restore | 169 | 12 | 16.9 | 5.3 |
| a mirror, until it is ready | 171 | 46 | 31 | 9 |

The counts are the change's alone. The machine's load fell meanwhile, and the second mirror had 4,096 MiB for 2,500, so the seconds overstate it. Offers that have any large run are not joined.

## Choices

None of the rejected designs was built, so these are reasons and not timings.

- **Who checks.** A checksum that the giver computes as it sends proves only the link: it would bless a rotten run. The run's own tree proves disk, link and identity at once.
  Its top is at the file's end, so the taker writes first and checks from its page cache. The check adds up what the checksums cover, so a new part of the format cannot pass unchecked.
- **Where a copy ends.** Ending at the giver's last flush would need no packing, but a backup needs all shards at one exposure, and a taker's register must reach it.
  So the taker names the end. The price is that a large level which was merged across that end comes as pages, at the old speed.
- **What a pin belongs to.** A ticket for each reader is state that strangers can multiply, or use to evict each other. A read names a run by its shard and top checksum, which needs no state while the run lives.
- **Pages as the fallback for one run.** A shard still survives damage on all its replicas, and only the damaged run is slow. A dead node is not damage: it gets a new offer.
- **The page cache.** Java gives out no descriptor for `posix_fadvise`, and a run that is merged away has no name to open again for direct I/O. The mapping that already carries read-ahead advice can page out too.
  `PageCacheTest` shows cold pages staying cold and cached ones cached. A live subscriber's wait on a store larger than memory was not timed.

## What failed, and wrong guesses

- A small young generation and 256 KiB buffers in the JDK's HTTP client did nothing for a backup: 5.7, 6.1 and 6.3 s.
- Adding a node still took 22 s for 0.9 GiB. The leader allowed four moves a node, and each round took over a second for the map, a flush and a report. It now allows up to 256 MiB a node.
- Offers and reads have fixed sizes, where pages shrink. On a link too narrow for their time limits a copy would never have ended. Repeated failures now lead to pages.
- The scrub and the estimate of a merge's room both took a shard to have one section in a flush file. A copy gives it several, and the scrub would have skipped all but the first.

## Coverage after a restore

A node is not ready until it has the gaps of its deep fields, which cost about 220 µs a visit. Carrying those derived files in a backup would rewrite megabytes for each small increment.
The restore works them out instead, on other threads, while the shards are copied. That hides the work only where the shards take longer, as they do for real exposures.
