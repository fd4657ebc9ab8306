# Work that follows what is delivered

## The problem

A node chose, for each exposure, between fetching it [whole, sifted or picked](filters-where.md). Whole windows were built again for each
filtered reader that drifted further than the cache reaches. A reader that was behind got a sieve of its own, which is a pass over every
history: 280 who had missed four crowded exposures never caught up. JSON was rendered once for each filter.

## The design

Scalar fields are cached by batch, apart from the histories, and every filter runs on them. A subscriber reads a shared window if it wants
most of it or finds it cached, and otherwise has its own alerts built. [The manual](../docs/internals/streaming.md) has the rest.

Considered, and not built:

- **Always build each filter's own alerts.** 280 filters of 1% would build 2.8 exposures beside the whole ones that full subscribers need.
- **Build a shared window again once enough readers have missed it.** That costs up to twice what is delivered.
- **Filter a whole exposure first, then send.** Filters would drive whole windows through the cache before anyone read them.
- **Zstandard an alert at a time.** Its pieces are frames, and we expect stock readers to take one frame a block; we did not try them. Deflate's pieces join
  into one stream, at some cost in size, which we did not measure.

## Figures

Three nodes and the clients on one machine of 32 cores, which others kept at a load of 20 to 150. Waits there mean little and core-seconds
vary by a factor of two; bytes are exact. Each figure is one run unless it says otherwise, every case is scaled down, and every run passed its check.

| `bench` case | figure | before | after |
| --- | --- | --- | --- |
| `slow-readers --scale 0.3`, two exposures, `memory-mib=1536` | built over delivered | 4.70 | 1.04 |
| | core-seconds an exposure; the fast subscriber's worse wait | 76; 12.7 s | 43; 8.1 s |
| the same at `--scale 0.1`, where socket buffers hold most of a reader's exposure | built over delivered; core-seconds | 1.02; 20 | 0.96; 28 |
| `returning --scale 0.25`, `memory-mib=1024` | caught up | 147 s | 3.3, 6.1, 7.8 and 25.7 s |
| | core-seconds an exposure | 226 | 11, 12, 13 and 30 |
| `json --scale 0.1`, 16 streams | wait; core-seconds | 4.5 s; 45 | 3.2 s; 21 |
| the same, one stream | | not run | 1.6 s; 4.7 |
| `object-replay`, store format 1 | wait; core-seconds | 7.5 s; 77 | 1.0 s; 4.4 |
| the same on format 2, reading only its range, at a load of 130 | | not run | 2.8 s; 8.1 |
| `ordinary --full 20 --filtered 280`, three runs each, alternating | core-seconds | 2.59, 2.53, 2.55 | 2.55, 2.77, 2.41 |
| | wait | 0.40, 0.32, 0.35 s | 0.44, 0.29, 0.55 s |
| `crowded --full 20 --filtered 280 --scale 0.25`, two runs each, alternating | core-seconds | 6.0, 5.1 | 6.2, 5.6 |
| | wait | 0.59, 0.58 s | 0.80, 1.03 s |
| the same at `--scale 0.15`, two runs each, both builds at the same time | core-seconds | 3.43, 3.19 | 3.37, 3.19 |
| | wait | 0.44, 0.81 s | 0.50, 0.67 s |
| `returning --scale 0.05 --exposures 40 --spread --meanwhile 2` | caught up; built over delivered | not run | 13 s; 0.60 |
| `ordinary --nodes 12 --full 0 --filtered 300 --parts 40` | core-seconds | 10.1 | **17.5** |

The usual cases cost the same processor time. Whether their waits are the same needs a quiet machine. A deeper first read-ahead, and no
priority for scalar fields that come from whole windows, changed nothing that we could see, and were left out.

## What it costs

**Large clusters pay.** With sifting, a node whose subscribers wanted little fetched only that. Now it fetches every exposure's light alerts,
and each filter's alerts separately, as picking did. The last row agrees with the earlier timing of those two, 1.4 against 2.0 s on 12 machines. If that
matters more than having one way, the owners could filter the scalar fields that they already cache, for live streams alone. [They now do](fan-out.md).

Scalar fields are kept within a budget, of two crowded exposures for live streams. Slow readers that are spread over more exposures than the
caches hold each pay for a pass over the histories.

The package did not shrink: it went from 3,691 lines to 4,033, with the shared rendering.

One object's replay still listed every exposure and scored the batches near the object, far from the target of 0.2 s. [That was mended later](read-path.md).

## What failed

Single subscribers' windows first shared the pool outside the heap. Their odd sizes, we think, fragmented it: a node of 1 GiB ran out of direct memory and
cut streams. They now have a small cache on the heap, from which a window goes first once it is sent, and that did not happen again.
