# The first whole night

## The problem

Single exposures on a fresh cluster miss what builds up: merges, trimming of the log, subscribers that drift apart, and a
failure that comes while exposures keep arriving.

## A first night, at half size

The aim was 50 million detections with less memory than state. I halved each exposure and kept all 1,200, since the check
reads every alert again and there were 25 minutes for everything. Loading and the reference took 86 s, the night 7
minutes and its check 6, so the full size would indeed have overrun.

Memory was not limited. Instead the store's files were dropped from the page cache every 10 s, while a field came
round every 7 s. So reads were a mix of cold and warm, and there was no pressure on the kernel to reclaim. Other work and the
night itself kept the 32 cores at a load of 140 to 210.

All 25 million alerts were right. The median wait was 0.26 s, the 99th percentile 2.9 s and the worst 4.7 s.

- The leader was killed at the acknowledgment of a crowded exposure of 210,576 detections, which waited 4.7 s. The two
  before it were still on their way, and waited over 3 s. Waits were back to normal 20 exposures, or 7 s, later.
- The other eleven crowded exposures waited 0.9 to 2.2 s. At the real pace of one exposure in 30 s, none would delay the next.
- The node stayed dead for the last 550 exposures, and usual waits rose from about 0.2 s to about 0.3 s.
- A bump of some 0.3 s comes every 31 exposures, or 11 s, which is the period of the cache's emptying.
- Nothing else grew, and the largest node held 3.5 GiB.

## The full night failed twice

That run had given up the two things that mattered. With 50 million detections, and page cache for a quarter to a half of the
state, the same benchmark broke the promise. Every row has seed 62, an exposure each 0.5 s and the leader killed, on a shared machine.

| code | read from disk | median wait | 99th percentile, worst | verdict |
| --- | --- | --- | --- | --- |
| `0a0eb87` | 1 to 2 GB/s, the disk's limit | | | **Failed.** Subscribers were still behind five minutes after the last exposure |
| with advice to the kernel | 0.3 to 1 GB/s | 0.26 s | 206 s, 221 s | **Broke the minute** for 99 exposures. Every alert was right; a node grew to 4.11 GiB |
| `1026b8d`: and a new rule for who is live | 0.4 to 1.2 GB/s | 0.27 s | 3.0 s, 17.7 s | Every promise kept; 3.5 GiB |

An attempt before these gave no verdict, because my memory limit killed the node that the benchmark restarts at the end.

**The kernel read four times too much.** A field is about a megabyte in each of some 250 runs, and this disk reads 8 MB ahead. The
cold benchmarks have one field, so there all of that was useful, and we had removed our prefetching as worthless. With twenty fields
it was other fields' data, and it pushed out what was wanted.

| option | verdict |
| --- | --- |
| tell operators to lower the disk's read-ahead | A note, not a fix, and it slows merges |
| `POSIX_FADV_RANDOM` alone | Not built. A cold crowded exposure would be some hundred thousand small reads, one after another on each thread |
| direct I/O | Not built. It gives up the page cache for warm fields |
| **advise each read's own stretches first, joined across gaps of 64 KiB** | Chosen. The pages are then present, so the kernel guesses nothing |

Over the night's first 80 exposures (seed 61, one run each) that took reads from 973 to 259 MB an exposure, and the median wait from 0.38
to 0.20 s.

**Being a little behind was a trap.** A subscriber counted as live only if it had touched the newest exposure within 60 s. Otherwise it
got the replays' lane, which is meant to be small. In the second run the long waits came every 19 exposures, which is how often a field
returns. So they were the subscribers to cones, who had come from the dead node, and resumed from their last alert up to 19 exposures
back. They shared two listings at a time, made about 1.1 exposures a second against 2 arriving, and never touched the newest again. Now
it is enough to reach what was the newest under a minute ago (`stream.Lag`). They are back after 20 s, which is the night's worst wait.

At the real pace the small lane is thirty times faster than the telescope, so a real night would have recovered. We fixed it anyway, since a
backlog also comes at this speed. Starting a stream in the live lane from further back would remove the 17.7 s too. We left that: anyone
could then fill the live cache with old windows. [Later we removed it](skipping.md) in two other ways.

**Memory crept past 4 GiB,** although heap and buffers are limited to 3.5. We took the rest for memory that the C library had kept, and had
the JVM trim it every 5 s. The next run stayed at 3.5 GiB, but it also had no subscribers in the replays' lane for minutes, so that is no proof.

## Two more timings on the first night's data

**Repair.** I killed one node, deleted its data folder, started it, and polled `status` until all 64 shards were healthy:
15 s and 12 s for 2.5 GiB, at a load of 35 and with no ingest. The first 4 s or so were the node's start.

**Python.** `Client.alerts` replayed three exposures of 17,000 to 19,000 alerts in 1.3, 1.4 and 0.9 s, nearly all of it the
client's own processor time. With `history=False` each took 0.09 s.
