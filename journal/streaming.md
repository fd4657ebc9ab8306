# From tiles to subscribers

Unless it says otherwise, each figure is from three nodes on one 32-core machine that others were using (load 10 to
60), with subscribers that count blocks and take a checksum. Runs varied by up to a factor of two. Histories grew
from run to run, so sizes are given.

## Stateless requests

A stream server lists an exposure's alerts (20 bytes each), and then asks for alerts by name. An owner keeps nothing
for a stream, so a window, a filter's picks, a look-up and a retry on another replica are one request. The first idea,
ranges of rows within a shard, would have had owners read an exposure's list again for each window.

An owner replies with heads, and the light curves as the store gave them. So a history is not copied there, and
twins share one. Building costs 0.8 µs an alert with 60 earlier detections.

Small exposures are listed together. Replaying 13,637 tiny ZTF exposures takes 0.15 s (0.6 s in a fresh JVM).

## Copy or slice

I first copied each block for each subscriber, expecting a tenth more time and no shared buffers to track. But this
kernel moves a gigabyte over loopback for 0.6 core-seconds, reader included, so the copy showed.

| 60 full subscribers | ours | plain sockets |
| --- | --- | --- |
| a copy each (`43b946e`) | 60 GB in 4.4-4.5 s | 53 GB in 2.5 s |
| slices (`e5eb610`) | 68 GB in 2.6-2.8 s | 66 GB in 2.8 s |

The second row also writes a whole window at once, where the first wrote two blocks, and reuses windows' memory:
they leave the cache in the order they came, so the pool had been freeing and clearing whole chunks all the time.

With `progress=true` each alert needs a byte before it, so those streams are still copied: 300 of them took 1.5-1.6 s
for 33 GB, beside 1.3-1.6 s for 32 GB without.

A slice keeps its window alive, so only a quarter of the cache may be lent, and past that blocks are copied.

## One budget

Windows and connections first had separate bounds. A test with 300 stalled readers of a pile-up then ran a 1 GiB node out
of direct memory, and cut a healthy stream. Now what connections queue comes off the cache's budget, from the same pool.

## Compression and JSON

Blocks are rendered on many cores. One subscriber gets an ordinary exposure with Zstandard in 0.2-0.3 s, and as 524 MB of
JSON lines in 0.5 s. Twenty Zstandard subscribers took 0.8-1.1 s and 14-18 core-seconds while each compressed for
itself, and 0.34-0.38 s and 8-10 once they shared blocks.

## The collector

Over four crowded exposures, the three nodes' pauses added up to:

| options | pauses |
| --- | --- |
| G1 as it comes, from a small heap | 2.8 s |
| the parallel collector, full heap, huge pages | 2.5 s |
| G1, full heap, huge pages, regions of 16 MiB, promotion after two collections | 0.8 s |

One run each. In small regions, each array of a megabyte or so began a marking cycle, with three pauses of its own.

## Readers that drift apart, and the spill file

Filtered subscribers pass through an exposure about three times as fast as full ones. When the gap outgrows the cache,
windows are built again. With 20 full and 280 filtered subscribers and about 850 MB of cache:

| which window is dropped | exposure | times each was built on a node |
| --- | --- | --- |
| the oldest | 0.83 GB | 1.0 |
| the oldest | 1.02 GB | 2.0 |
| the oldest | 1.37 GB | 2.3-3.1 |
| the least recently used | 1.18 GB | 2.5-3.4 |
| the furthest ahead of a moving reader (`7cdeacb`) | 1.3 GB | 3.2-3.8 |

The last is best on paper for two groups of readers, and I expected 1.4. I think that it fails because a node has a hundred
readers, strung out, so the window furthest ahead of any is one that was just read ahead for the leader. It was taken out.
Holding leaders back would end the rebuilding, but then one slow reader slows the others.

A spill file was not built. At the reference load nothing is built twice, so it would only add a write of 880 MB to each
crowded exposure, on the disk that the log syncs to. Past that load, building again costs 1 to 2 core-seconds a
gigabyte on a node that holds the tiles, against perhaps half that to write and read a file. It would pay on a node that
pulls exposures larger than its cache over a slow network, for many readers; raising `memory-mib` does the same there.

## Where it stands

| case | wait | beside it |
| --- | --- | --- |
| ordinary, 20 full and 280 filtered (`bench`, checked, 10 warm-ups) | median 0.23 s, worst 0.25 s | |
| crowded, the same (0.83 GB) | 1.4-1.8 s; 3.3 s in a fresh JVM | plain sockets, the same 20 GB: 0.9-1.1 s |
| crowded, one subscriber (0.87 GB) | 0.52-0.68 s, 3.7-5.0 core-seconds | one plain socket: 0.44-0.48 s |
| deep field, one subscriber (0.72 GB) | 0.38-0.39 s; once 0.62 s | one plain socket: 0.24 s |
| crowded, 300 full (`bench fan-out`, checked, at a load of over 100) | 10.1-10.5 s | plain sockets: 7.8 s, so 1.35 times |
| a replay of 61 exposures | 3.75 GB in 2.5-2.9 s | |

A crowded exposure's first byte comes about 0.1 s after the acknowledgment, and the rest of a lone subscriber's wait is its one
socket. With 300 subscribers the processors are the limit: sockets take about half, and each of the three nodes builds
the whole exposure for itself, since each holds every tile.
