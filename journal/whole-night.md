# A whole night

## The problem

Single exposures on a fresh cluster miss what builds up: merges, trimming of the log, subscribers that drift apart, and a
failure that comes while exposures keep arriving.

## What was run, and what was given up

The aim was 50 million detections with less memory than state. I halved each exposure and kept all 1,200, since the check
reads every alert again and there were 25 minutes for everything. Loading and the reference took 86 s, the night 7
minutes and its check 6, so the full size would indeed have overrun.

Memory was not limited. Instead the store's files were dropped from the page cache every 10 s, while a field came
round every 7 s. So reads were a mix of cold and warm, and there was no pressure on the kernel to reclaim. Other work and the
night itself kept the 32 cores at a load of 140 to 210.

## What it showed

The figures and the plot are in `docs/performance.md`. All 25 million alerts were right.

- The leader was killed at the acknowledgment of a crowded exposure of 210,576 detections, which waited 4.7 s. The two
  before it were still on their way, and waited over 3 s. Waits were back to normal 20 exposures, or 7 s, later.
- The other eleven crowded exposures waited 0.9 to 2.2 s. At the real pace of one exposure in 30 s, none would delay the next.
- The node stayed dead for the last 550 exposures, and usual waits rose from about 0.2 s to about 0.3 s.
- A bump of some 0.3 s comes every 31 exposures, or 11 s, which is the period of the cache's emptying.
- Nothing else grew, and the largest node held 3.5 GiB.

## Two more timings on its data

**Repair.** I killed one node, deleted its data folder, started it, and polled `status` until all 64 shards were healthy:
15 s and 12 s for 2.5 GiB, at a load of 35 and with no ingest. The first 4 s or so were the node's start.

**Python.** `Client.alerts` replayed three exposures of 17,000 to 19,000 alerts in 1.3, 1.4 and 0.9 s, nearly all of it the
client's own processor time. With `history=False` each took 0.09 s.
