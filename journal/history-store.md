# The history store: sorted runs, or tile blobs in RocksDB

## The problem

A crowded exposure needs 400,000 light curves of about 60 records, 1 GB, out of a field of 5 GB
that was last read days ago. The whole job has 6 core-seconds when warm and 3 s when cold. Disk may
take 64 bytes a detection, a byte may be rewritten 20 times in 2,000 visits, and memory must not
follow the catalog. Appending in place gives one seek for each visit of an object; rewriting a tile
at each visit writes 1,000 times the data. So some logarithmic merging is needed, and the question
was whose.

## What was built

- **Runs.** For each shard, immutable files sorted by object id, with a checksum for each object's
  piece, so that a read takes only the bytes that it wants. `docs/internals/storage.md` has the format.
- **RocksDB 11.8.1**, in commit `3273c61` (its benchmark as run is in `e4b8f1b`, with
  `-Drocks=true`). Each tile is a base blob and a few deltas, merged by the same rule as runs, with
  its index under keys apart from its history. No compression, a 256 MB block cache, 128 MB write
  buffers. It passed the model test of contents. It was never made atomic for replacements, which
  could only have slowed it.

## The comparison

`StoreBench`: 64 shards, one field of 2,900 tiles, a random fifth of its objects at each visit, a
flush and all due merges after every visit, 10 threads, calls of 300 objects. Shards stop at ages
15% either side of the mean, so every phase of merging is in the figures. "Cold" is after evicting
the files from this machine's page cache; the virtual disk's host may have kept them. The machine, a
32-core AMD EPYC, was shared, at a load of 7 to 20. Ranges are of three runs.

| | runs | RocksDB |
| --- | --- | --- |
| warm light curves, core-s: ordinary | 0.10 | 0.35-0.37 |
| crowded | 0.86-0.93 | 3.3-3.6 |
| year ten (320 records) | 0.34-0.37 | 1.5-1.6 |
| cold anchors and light curves, s: ordinary | 0.19-0.25 | 0.30-0.36 |
| crowded | 1.22-1.26 | 1.7-2.1 |
| year ten | 0.60-0.62 | 1.0-1.1 |
| bytes a detection: ordinary, crowded, year ten | 51.2, 50.6, 50.7 | 55.5, 63.7, 56.6 |
| bytes written over bytes stored, the same | 9.5, 9.4, 12.0 | 4.1, 8.6, 10.7 |

Other crowded cold runs of the winner took up to 2.3 s when the machine was busier. After 2,000
visits, runs had written 12.3 times what they stored, which is 15 times the records alone. Calls of
100 or 1,000 objects cost 0.83-0.94 and 0.97-1.04 core-seconds.

RocksDB's write figure flatters it: the years were played in under a minute with its own log off,
so its write buffers swallowed blobs that a real survey would have had to sync. Its read cost is
not a matter of tuning. A blob is read, checked and copied whole, five times what is wanted.

Runs won on every read, and they have what the rest of the design needs: they run unchanged on the
simulated disk, damage stays within one shard, and there is no native library. They cost about
1,800 lines.

## Reading: system calls or a mapping

I expected `pread` to come well under a core-second for the crowded field. It does not.

| crowded light curves, core-s | first read after a cold prefetch | second read | later reads |
| --- | --- | --- | --- |
| `pread`, joining gaps up to 4 KB | 0.74-1.0 | 1.8-2.2 | 0.8-0.9 |
| the same, 1 KB or 16 KB | 0.73-0.89 | 2.0-2.5 | 0.7-0.9 |
| copying from a mapping | 0.67-0.98 | 0.35-0.39 | 0.40-0.44 |

The second read is dear, probably because that is when the kernel promotes each page to its active
list; I did not profile it. A mapping wins only when the same field is read again, and a real field
is cold. Against that, a Java thread in a page fault cannot reach a safepoint, so a slow disk would
stall the collector and with it the node's heartbeats; a read error arrives as a signal; page tables
grow by 0.2% of all that was ever touched; and mapped pages survive eviction, which would have
made cold benchmarks lie. I kept `pread`, and pay about half a core-second in the warm benchmark.

Prefetching is `posix_madvise` on a mapping that is never touched, because Java does not give out
file descriptors. Mapping anew for each call took 45-70 ms an exposure, against 6 ms with one
mapping a file.

The cold figures above prefetch each shard's objects first, which RocksDB cannot. I expected that to
matter a great deal. Later, with the machine at a load of 45 to 70, I timed it against plain reads,
and against advising the rest of a call once one read proved slow (seconds, two runs each):

| cold | prefetch first | plain reads | advice after a slow read |
| --- | --- | --- | --- |
| ordinary | 0.40-0.44 | 0.29-0.41 | 0.35-0.36 |
| crowded | 2.5-2.7 | 2.0-2.2 | 2.5-2.8 |

It gained nothing there. That disk reads 8 MB ahead, where Linux's default is 128 KB, and was being
shared. A disk with the default was not tried. So I removed prefetching after commit `a13321c`.
That was a mistake, since I had timed only a store with one field, where all that the kernel reads ahead is wanted.
[A whole night](first-whole-night.md) brought advice back, in a simpler form.

The first two exposures in a fresh JVM cost 3 to 10 core-seconds more, until the index walk is
compiled. A node has to warm these reads before it says that it is ready.

## The merge rule

A run is merged with all newer ones once it is at most three times their size. On paper a ratio of
1 would halve the writing and nearly double the runs that a read visits; 4 would come close to the
limit of 20. Only 3 was measured. It leaves three or four runs after 300 visits. The rewriting
grows with the logarithm of a shard's flushes, not of one field's visits, so ten years of a whole
survey should come to about 25 times: some 2 MB a second over all replicas, at the survey's rate.

## What went wrong

The model test passed its first 16,526 seeds, and failed on the next. A first manifest had been
renamed into place but its folder's sync had failed. A replacement then saw the manifest, wrote a
run, and lost power: the run survived and the manifest did not, which reads as damage. The folder
is now synced before anything found in it is relied on.

Each merge used to check the free space alone. Shards grow in step, so once large merges took turns,
64 of them could each pass that check and together fill the disk. They now share one allowance.
This came from rereading, not from a failure; the test was written afterwards.

The first scrub took runs in order of their numbers until none was left. Under steady ingest new
runs could keep it from ever returning to the oldest and largest. A round now ends at the newest run that
existed when it began.
