# The peer

## The problem

A wait of 0.7 s means little until it stands beside what a survey would deploy otherwise: PostgreSQL
with Q3C for matching and histories, feeding Kafka. The target is 4 times its speed with one subscriber, in
both wait and core-seconds. A slow peer would meet that target for us, so the work was to make it fast.

**We meet the target in core-seconds (6.7 times for an ordinary exposure and 7.5 for a crowded one), and miss it in wait
(1.7 and 1.9 times).** With 300 full subscribers the peer beats us in both.

## The set-up

PostgreSQL 15.18 and Q3C 2.0.0 from Debian, three Kafka 4.4.0 brokers, and a Java driver, on one machine.
The exposures, filters and alert encoder are skytile's own, so the load is the same for the same seed.

- The driver sorts an exposure by place and gives each of 32 connections one run of it. A connection takes 400
  detections at a time: a `q3c_join` on a clustered index, one query for the histories, and then the
  alerts go to Kafka while it takes the next 400. Values are binary and statements are prepared.
- A light curve is encoded detections, about 1 KiB to a row, which an append lengthens in place.
- 12 idempotent producers write 12 partitions in batches of 1 MB, with three replicas and `acks=all`.
  Kafka cannot filter, so the driver fills one more topic for each filter.
- A timed subscriber sends raw fetches, counts by batch headers and checks CRC32C, as cheaply as ours does.
- The clock starts with the exposure in the driver's memory. Core-seconds are the servers' and the driver's, up to
  the commit, less the subscribers' threads.
- Afterwards Kafka's own consumer reads the topic again. Each detection must have one alert, with a
  history equal byte for byte to a catalog kept in memory, and each filter must have passed the right number.

Where there was a choice, the peer got the benefit:

| | the peer | skytile |
| --- | --- | --- |
| saving | one copy, after the subscribers have their alerts | three synced copies |
| core-seconds for receiving and parsing the upload | none | counted |
| upkeep | vacuum off the clock, no checkpoint since the last visit, freshly clustered tables | whatever falls in the window |
| memory | 12 GiB of buffers, 12 GiB for the driver, 1 GiB a broker | 4 GiB a node |
| one subscriber | three connections and threads, in no overall order | one of each, in a fixed order |
| matching | the nearest object, taken or not | one to one, with twins |

One thing goes against it: topics are new for each exposure, to spare the disk, though they are opened before the clock starts.
Its matching gives another object than ours to 0.005% of ordinary detections and 0.051% of crowded ones, from the
same catalog. This load plants no twins, so real data would differ more.

## What I tried

On the development machine, which other work kept at a load of 45 to 60, with ordinary exposures:

| change | wait s | core-s |
| --- | --- | --- |
| first version, cold JVMs | 0.94 | 5.8 |
| a rehearsal, new producers with the new topics, and waiting for quiet before the clock | 0.30 | 4.2 |
| the same in three runs at once: a row for each detection / 1 KiB rows / 2 KiB rows and 6 partitions | 0.32 / 0.23 / 0.34 | 4.1 / 3.9 / 4.1 |
| chunks of 200, with 12 / 24 / 48 partitions | 0.65 / 0.60 / 0.46 | 4.3 / 4.1 / 5.7 |

The first version was unfair: it timed the brokers' compilers, and producers that kept asking after deleted topics.
The other waits were mostly noise, so I took three tunings to a quiet machine. I had expected rows of 1 KiB to beat
a row for each detection clearly, with 3 index entries to read in place of 60. PostgreSQL's core-seconds came out
the same (19.0 and 19.5). I did not profile why.

## Results

An idle 32-core AMD EPYC virtual machine (`cpu family` 25), seed 33, three runs of each side in turn on the same cores. Ours is commit
0a0eb87. The peer ran from its parent, which differs only in how `ingest` spools files. It had the set-up above and a rehearsal of 800,000
alerts; that tuning was the quickest of three for ordinary exposures, and within 3% of the quickest for crowded ones.

Each cell is one run's median, as wait in seconds (core-seconds). Every check passed on both sides. *Plain sockets* is the time that
loopback connections, one for each subscriber, need for the same bytes from memory, at the best of three tries.

| case | subscribers | side | run 1 | run 2 | run 3 | worst exposure |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary | 1 | skytile | 0.099 (0.72) | 0.087 (0.57) | 0.090 (0.64) | 0.122 |
| | | skytile, on three connections | 0.068 (0.71) | 0.062 (0.71) | 0.066 (0.67) | 0.083 |
| | | the peer | 0.157 (4.27) | 0.142 (4.10) | 0.149 (4.47) | 0.165 |
| | | a plain socket | 0.025 | 0.024 | 0.027 | |
| | 20 | skytile | 0.155 (2.64) | 0.158 (2.58) | 0.152 (2.62) | 0.208 |
| | | the peer | 0.230 (6.52) | 0.223 (6.10) | 0.235 (6.45) | 0.248 |
| | | plain sockets | 0.097 | 0.085 | 0.092 | |
| | 300 | skytile | 1.49 (25.1) | 1.42 (25.1) | 1.43 (23.9) | 1.51 |
| | | the peer | 1.29 (18.2) | 1.25 (17.7) | 1.34 (17.9) | 1.36 |
| | | plain sockets | 1.30 | 1.27 | 1.29 | |
| crowded | 1 | skytile | 0.536 (4.55) | 0.670 (5.58) | 0.598 (4.18) | 0.741 |
| | | skytile, on three connections | 0.311 (5.52) | 0.336 (5.97) | 0.297 (5.31) | 0.366 |
| | | the peer | 1.081 (32.4) | 1.191 (33.9) | 1.127 (34.7) | 1.371 |
| | | a plain socket | 0.228 | 0.297 | 0.254 | |
| | 20 | skytile | 1.19 (22.2) | 1.14 (21.9) | 1.24 (22.5) | 1.43 |
| | | the peer | 1.73 (42.7) | 1.89 (44.1) | 1.84 (45.1) | 2.15 |
| | | plain sockets | 0.77 | 0.73 | 0.76 | |
| | 300 | skytile | 12.3 (221) | 12.7 (231) | 13.0 (229) | 13.0 |
| | | the peer | 12.6 (189) | 11.5 (161) | 11.9 (166) | 12.6 |
| | | plain sockets | 10.7 | 11.2 | 11.6 | |

The peer's median of three runs over ours, so that more than 1 is in our favour:

| subscribers | ordinary, wait | crowded, wait | ordinary, core-seconds | crowded, core-seconds |
| --- | --- | --- | --- | --- |
| **1 (target 4)** | **1.7, missed** | **1.9, missed** | **6.7, met** | **7.5, met** |
| 1, on three connections on both sides | 2.3 | 3.6 | 6.0 | 6.1 |
| 20 | 1.5 | 1.5 | 2.5 | 2.0 |
| 300 | 0.90 | 0.93 | 0.71 | 0.73 |

- **The wait that would meet the target is close to a plain socket's time.** It is 0.037 s for an ordinary exposure and 0.28 s for a
  crowded one: 1.5 and 1.1 times what one socket needs with nothing to match, read or encode. We take 3.6 and 2.4 times the socket's time.
- The peer's subscriber reads on three connections. When ours does too, the crowded wait halves, but still misses 4 times.
- The peer keeps more cores busy. A crowded exposure to one subscriber costs it 32 to 35 core-seconds, and we spend 4.6 in 0.6 s, which is 8 cores of 32.
- **With 300 full subscribers the peer is quicker, and uses about 28% less processor time.** It won five of the six pairs of runs in wait,
  and all six in core-seconds. Its wait is about that of plain sockets, and ours is 1.1 times that.
  [The socket floor](socket-floor.md) measures what `sendfile`, which Kafka uses, would gain us.

Both sides played the same exposures in the same order: to 1, then 20, then 300 subscribers, on one loaded store. So histories grow down the
table. The runs on three connections had a new cluster, and the exposures of the first row. Alerts had the same size on both sides, within 2 bytes.

| subscribers | ordinary: warm-ups + counted | bytes an alert | crowded: warm-ups + counted | bytes an alert |
| --- | --- | --- | --- | --- |
| 1 | 5 + 5 | 2,252 | 1 + 3 | 2,083 |
| 20 | 1 + 5 | 2,444 | 0 + 3 | 2,179 |
| 300 | 1 + 3 | 2,604 | 0 + 1 | 2,243 |

The crowded figures for 300 are thus single exposures. Filtered subscribers were not timed in these runs. The virtual processors waited
for their host for up to 3% of the time that they worked.

## Earlier runs

These are from other commits, seeds and virtual machines, so the difference from the results above is not all the code's doing.

### One subscriber

A quiet 32-core AMD EPYC virtual machine, commit 4e376f2, seed 7, the two sides in turn. Each figure is the median of 5 ordinary
or 3 crowded exposures, as wait in seconds (core-seconds). Alerts were 2,173 and about 2,110 bytes on both sides, and every check passed.

| run | ordinary | crowded |
| --- | --- | --- |
| skytile, 1 | 0.119 (0.81) | 0.863 (6.3) |
| skytile, 2 | 0.124 (0.86) | 0.688 (5.1) |
| skytile, 3 | 0.119 (0.89) | 0.728 (4.8) |
| peer as above | 0.145 (4.31) | 1.101 (35.3) |
| peer, a row for each detection under a covering index, 24 partitions and producers, chunks of 200 | 0.152 (4.28) | 1.077 (34.8) |
| peer, 2 KiB rows, 6 partitions and producers, 24 connections | 0.165 (4.27) | 1.298 (33.2) |
| **the peer's best over our median: wait** | **1.2, missed** | **1.5, missed** |
| **the same: core-seconds** | **5.0, met** | **6.5, met** |

A crowded exposure costs the peer 19 core-seconds in PostgreSQL, 11 in Kafka and 5 in the driver, and it commits after about 2 s.
Our first counted crowded exposure was the slowest in every run, at 0.84 to 2.28 s, where the peer's worst was 1.34 s.

### More subscribers

Our side is from the same kind of quiet machine, at commit d8139e6. The peer's three runs there failed to start,
because a port that its brokers took had just become reserved, and I had not run its smoke test on that commit.
So its figures are from the loaded development machine, and **no ratio can be taken from this table**.

| full + filtered | skytile, ordinary | skytile, crowded | peer, ordinary (loaded) | peer, crowded (loaded) |
| --- | --- | --- | --- | --- |
| 20 | 0.171 (3.3) | 1.10 (20.8) | 0.30 (6.6) | not measured |
| 20 + 280 | 0.242 (5.0) | 2.23 (37.2) | 1.04 (24), one exposure | 7.6 (85), one exposure, seed 1 |
| 300 | 1.61 (24.2) | 14.8 (227) | 0.98 (13.9) | not measured |

Even so, **with 300 full subscribers the peer on a loaded machine beat us on a quiet one**, in both figures, and with
slightly longer histories. The likely reason, which I did not test then: Kafka sends from the page cache with `sendfile`, while we
copy every byte into each socket. With filters, the peer has to store and replicate each filter's alerts again.

## To repeat it

The peer takes one exposure for each entry of `--subscribers` here, so that warm-ups can differ between audiences. Take the medians from its rows.

```sh
peer() { scripts/peer-bench "$1" --subscribers "$2" --seed 33 --rehearsal 800000 --warm-ups 0 --exposures 1; }
peer ordinary 1,1,1,1,1,1,1,1,1,1,20,20,20,20,20,20,300,300,300,300
peer crowded 1,1,1,1,20,20,20,300

ours() { ./skytile bench --seed 33 --dir DIR --after-exposure 0 "$@"; }
./skytile cluster up --dir DIR
ours ordinary --warm-ups 5 --exposures 5
ours ordinary --warm-ups 1 --exposures 5 --full 20
ours ordinary --warm-ups 1 --exposures 3 --full 300
./skytile cluster down --dir DIR
```

Use a new `DIR` for `crowded`, with the counts in the table above, and for each case with `--full 0 --parts 3`.
The peer needs about 40 GiB of memory and 20 GB of disk.

## The sustained rate, and more connections

Release 4 aims at three times the peer's speed for a crowded exposure on one connection, and five times in eight parts and in the sustained rate. The peer could show only the first, so it gained these, each in its favour:

- `--fetchers 4` gives its subscriber twelve connections, to stand beside our eight parts. It cannot use fewer than three.
- `rate` plays the exposures of `bench rate` without waiting for Kafka. Its four fields run side by side, in no common order, so one's commits overlap another's matching. There is no vacuum, and the last commits come after the clock. Every history is still checked.

It now loads every object's history by default, as `bench` does. The runs above had `--history hit`. These pairs play the same exposures:

```sh
scripts/peer-bench crowded --seed 33 --rehearsal 800000 --fetchers 4
./skytile bench crowded --seed 33 --full 0 --parts 8

scripts/peer-bench rate --seed 33 --rehearsal 800000 --warm-ups 8 --exposures 20 --connections 64
./skytile bench rate --seed 33 --backlog 6 --exposures 20
```

At 4bf47f98 they ran once each on the same 32 cores, whose host took away about a sixth of the processor time. Every check was right.

| case | the peer | skytile | ratio |
| --- | --- | --- | --- |
| crowded; ours on one connection | 1.69, 2.06, 1.79 s | 0.88, 0.92, 0.88 s, where one socket needs 0.44 | 2.0 |
| crowded; ours in eight parts | the same | 0.47, 0.48, 0.47 s, where the sockets need 0.11 | 3.8 |
| sustained | 319,516 a second, at 60 core-µs | 1,177,222, at 16 core-µs | 3.7 |

All three aims are missed. The first ratio is against the peer's twelve connections, since its three were not timed; three times would leave 0.16 s beyond the socket, which is about the decision alone.
The waits leave out the upload, which took the peer 1.1 to 1.5 s and us 0.15. Only one tuning of the peer's rate was tried.
