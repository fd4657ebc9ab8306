# Where the time goes

The job is `bench paced`: five exposures of 20,000 detections a second, histories of 1,000, and 5,008 uneven subscribers, who take 1.79 GB an exposure. The aim is a wait of 1 s at the 99th percentile, on 14 cores, which is 2.8 core-seconds an exposure.

## Before any change

The machine is a virtual one of 32 Xeon threads at 2.1 GHz, shared with other tenants. It runs Zstandard 3.5 times as slowly as the Zen 5 of [earlier figures](dear-formats.md). We could have only 24 of its cores, so each of the three nodes had six, and the readers had six.
Each column is one run, profiled with kernel stacks. The full load ran for 15 s, and every subscriber's bytes were checked. The calm run has the same exposures and subscribers at 1.5 a second, on nodes of four cores, and was not checked.

| | full load | calm | limit |
| --- | --- | --- | --- |
| **time** for 15 s of exposures | 44.5 s | | 15 s |
| core-seconds an exposure | 7.4 | 5.35, and 4.9 once settled | 1.1 |
| **wait** of an exposure's last subscriber: median; 99th percentile | 30.4 s; 33.0 s | 0.63 s; 1.70 s | 0.1 s |
| **phases**, in seconds after an exposure was due | median; 99th percentile of exposures | half; 90%; last of the subscribers, once settled | |
| saved | 0.11; 0.22 | 0.05 to 0.13 | |
| narrow filters | 22.7; 27.8 | 0.25; 0.39; 0.64 | |
| broad filters | 30.4; 33.0 | 0.27; 0.49; 0.60 | |
| the whole stream's eight parts | 24.4; 28.5 | 0.47; 0.51; 0.53 | |
| the nodes finished after | 38 s, 44 s and 44 s | | |
| **the nodes' cores:** computing; in sockets; idle, or taken by the host | 62%; 7%; 31% | 54%; 10%; 36% | |
| their threads: running; waiting for a core | 1 to 2.0 | 1 to 2.0 | |
| disk: read; written | 0.04 GB; 7.9 GB, mostly the spool's files | | |

**The limit.** Eight plain sockets carried the same bytes for 0.46 of their senders' core-seconds an exposure, in the same run. Saving, matching and making heads took 0.5, and one sift on each node 0.1. That is 1.1, if formats and histories cost nothing. On 18 cores it takes 0.06 s, after an upload of 0.05.

| core-seconds an exposure | full load | calm, once settled |
| --- | --- | --- |
| the kernel's sockets | 0.79 | 0.74 |
| the sockets' threads, outside the kernel's sending | 0.29 | 0.27 |
| deflate and Zstandard | 0.76 | 0.67 |
| JSON, Arrow, and copying blocks to render them | 0.42 | 0.35 |
| histories from the store | 0.65 | 0.24 |
| the spool's files | 0.24 | 0.20 |
| the spool following heads | 0.29 | 0.07 |
| making chunks from heads and the spool | 0.64 | 0.45 |
| sifting, and filters that scan alone | 0.75 | 0.13 |
| cursors and their pools | 0.42 | 0.35 |
| cutting pages, and the links between nodes | 0.43 | 0.19 |
| saving, matching, heads, and the store's upkeep | 0.94 | 0.53 |
| the control thread, and readers who reconnect | 0.19 | 0.23 |
| compiling | 0.45 | 0.35 |
| collecting | 0.49 | 0.11 |

**The machines were busy, so each must do less.** Nothing waited for the disk. Threads waited twice as long for a core as they ran, and the host took 244 core-seconds from the whole machine during the full run, and 55 during the calm one.

**Overload makes an exposure half as dear again.** Streams drift apart, so sheets are loaded, followed and sifted again, and the collector has more to mark.

**Why the last were last.** The two nodes with three of the eight parts finished 6 s after the one with two: they had more work. In calm, the last subscribers are those with compressed or JSON histories, whose threads give way. The worst exposures are the first three, when every node reads the field from its store and is still compiling.

## After the queues, the stare and compression were mended

[Keeping pace](keeping-pace.md) has each change. These runs are of 3x8 on an AMD EPYC machine of 32 threads that ran nothing else, though its host had other tenants. Each sent for 12 to 20 s. Only the first and the one with a dead node were checked, against the plain stream, and both were right.

| build or load | 99th percentile of each run | core-seconds an exposure | seconds that the host kept the cores waiting |
| --- | --- | --- | --- |
| a history is compressed once | 29.7 s | 7.5 | 74 |
| and the queues and the stare | 6.4, 3.8, 4.5 s; an earlier state 16.3 s | 4.5, 4.3, 4.1; 4.7 | 13, 3, 3; 283 |
| **and the compiler's traps,** in turn with that | **8.5, 2.0, 2.3 s** | 4.3, 4.0, 4.0 | 21, 2, 2 |
| a node dies halfway | 12.4 s | 4.8 | 6 |
| a quarter of the readers are slow, and a quarter reconnect | 6.0 s | 4.9 | 4 |
| all filters are distinct thresholds and cones, and take a fifth more bytes | 8.8 s | 4.9 | 15 |

The last three rows also have the traps. The last two are patched populations, which `bench` does not offer. **Every aim is missed.** This is the run of 2.3 s:

| | the worst second and a half | the last, once it had caught up | limit |
| --- | --- | --- | --- |
| **time** for 16 s of exposures | | 17.3 s in all | 16 s |
| saved, at worst | 0.10 s | 0.09 s | |
| narrow filters: half; 90%; last | 0.47; 0.67; 0.94 s | 0.43; 0.63; 0.74 s | 0.1 s, or 0.5 with their turns |
| broad filters | 0.39; 0.93; 2.25 s | 0.29; 0.61; 0.70 s | 0.1 s |
| the whole stream's parts | 0.67; 1.21; 1.33 s | 0.30; 0.35; 0.37 s | 0.1 s |
| busy cores of each node's eight | 7.1; 6.0; 7.0 | 6.1; 5.6; 5.9 | 5.5 in all, where the aim is 14 |
| the readers' busy cores, of eight | 5.6 | 5.3 | |

The next table is from a profile of one node with its own subscribers, on the Xeon, from its 5th to its 15th second, times three. It was taken before the broad filters' weight and the traps.

| core-seconds an exposure | | | |
| --- | --- | --- | --- |
| the kernel's sockets | 0.68 | making chunks, and following heads | 0.52 |
| the sockets' threads otherwise | 0.21 | the spool's files | 0.24 |
| cursors and their pools | 0.23 | histories from the store | 0.22 |
| JSON and Arrow | 0.35 | saving, matching, heads and upkeep | 0.50 |
| deflate and Zstandard | 0.13 | compiling; collecting | 0.23; 0.10 |
| sifting | 0.12 | links, control, reconnections | 0.14 |

**Why the last were last.** They are the one or two broad filters that take 500 MB/s, on the two nodes with more work. In the first seconds a node compiles about 1,200 methods and reads the field, and the large streams bear that debt. They repay it with what is left, which is little.

## Release 5 beside 4.1.0

These are three runs of 16 s for each release, in turn, on 3x8 of the EPYC machine. [The figures of release 5](figures-of-release-5.md) has the builds and the commands.

| | release 5 | 4.1.0 | limit |
| --- | --- | --- | --- |
| **time** for 16 s of exposures | 17.4, 17.7, 17.3 s | 48, 50, 49 s | 16 s |
| core-seconds an exposure | 3.8 in each | 13.4, 14.0, 13.5 | 1.1 |
| **the last subscriber of each kind:** the median exposure; the worst, in the first run | | | |
| the whole stream's parts | 0.46; 1.46 s | 10.1; 10.9 s | 0.1 s |
| broad filters | 0.73; 1.43 s | 21.4; 25.6 s | 0.1 s |
| narrow filters | 0.76; 1.69 s | 36.3; 41.7 s | 0.1 s, or 0.5 with their turns |
| **the nodes' 24 cores** were busy, in that run | 73% | 93% | |
| their core-seconds: the sockets' threads | 91 | 93 | 37 |
| the senders' threads | 64 | 118 | |
| those for dear formats | 40 | 559 | |
| delivery's other threads | 39 | 64 | |
| compiling | 18 | under 64 | |
| the readers' busy cores, of eight | 5.2 | 2.3 | |

**The nodes are busy, and the worst exposures are the first.** In that run the broad filters waited up to 1.4 s in the first five seconds, and at most 0.83 s afterwards. In the second run the host took 36 core-seconds, and the broad filters stayed 5 s behind for most of it.
One later run, with "Wake a stream when its waiting chunk is begun" and the collector's usual settings, waited 0.76 s at the median and **1.07 s** at worst, for the same 3.8 core-seconds. Only its first tenth was over a second.
We did not time the nodes' ends apart, or sample what the idle cores waited for.

## What stands in the way

- **One second.** The best run missed it by 0.07 s, in its first tenth. A node is at most nine tenths busy even with a backlog, since a large stream's steps follow one another: counters gave it 25% of its time running, 40% waiting for a thread, 20% for its socket, and the rest for chunks. With so little slack, a host that takes a few percent triples the wait.
- **Fourteen cores.** It takes 19 over a run of 16 s, and 17.5 once settled. No step but the sockets has over a seventh. The stare is 1.4 GB and the spool 0.56, so a third of the bytes come from files.
- **A dead node.** Two nodes have 16 cores for those 17.5. Our clients and the benchmark also all move to the *next* node, which then has two thirds of the readers, and it refused 1,483 attempts while it read their filters.
- **A crowded exposure** to 300 subscribers [takes twice as long](figures-of-release-5.md#a-crowded-exposure) as in 4.1.0, and 55 to 63 core-seconds for 35. It has not been profiled.
- **A backlog** of crowded exposures [overfills the heap](figures-of-release-5.md#why-a-backlog-is-slower-than-in-410), and is slower than in 4.1.0.
- **Overload** no longer tips the narrow filters: nine in ten stayed within 1.7 s in every later run without a dead node. An exposure then costs up to a fifth more than usual, where it had cost half as much again.

We did not run cold fields that never return, one field with most of the entries, only watchlists, or a whole night. The usual population has 1,250 watchlists.

## The other jobs' tables

- [A crowded exposure and a backlog, to 300 subscribers](the-rear.md)
- [Readers who fall behind](blocks-for-late-readers.md)
- [A backlog on three and twelve machines](a-backlog-on-twelve-machines.md)
- [Kafka's consumers](kafka-front.md)
- [Filters on catalogues](catalogs.md)
- [A cold field](cold-pipeline.md)
- [A row from upload to reader](a-row-from-upload-to-reader.md)
- [A night among two billion objects](two-billion-objects.md)
