# Where the time goes

The job is `bench paced`: five exposures of 20,000 detections a second, histories of 1,000, and 5,008 uneven subscribers, who take 1.79 GB an exposure. The aim is a wait of 1 s at the 99th percentile, on 14 cores, which is 2.8 core-seconds an exposure.

## Before any change

The machine is a virtual one of 32 Xeon threads at 2.1 GHz, shared with other tenants. It runs Zstandard 3.5 times as slowly as the Zen 5 of [earlier figures](dear-formats.md). We could have only 24 of its cores, so each of the three nodes had six, and the readers had six.
Each column is one run, profiled with kernel stacks. The full load ran for 15 s, and every subscriber's bytes were checked. The calm run has the same exposures and subscribers at 1.5 a second, on nodes of four cores, and was not checked.

| | full load | calm | limit |
| --- | --- | --- | --- |
| **time** for 15 s of exposures | 44.5 s | | 15 s |
| core-seconds an exposure | 7.4 | 5.35, and 4.9 once settled | 1.0 |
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

**The limit.** Eight plain sockets carried the same bytes for 0.46 of their senders' core-seconds an exposure, in the same run. Saving, matching and making heads took 0.4, and one sift on each node 0.1. That is 1.0, if formats and histories cost nothing. On 18 cores it takes 0.06 s, after an upload of 0.05.

| core-seconds an exposure | full load | calm, once settled |
| --- | --- | --- |
| the kernel's sockets | 0.79 | 0.74 |
| the sockets' threads, outside the kernel's sending | 0.29 | 0.27 |
| deflate and Zstandard | 0.76 | 0.67 |
| JSON, Arrow, and copying blocks to render them | 0.42 | 0.35 |
| histories from the store | 0.83 | 0.38 |
| the spool's files | 0.24 | 0.20 |
| the spool following heads | 0.29 | 0.07 |
| making chunks from heads and the spool | 0.64 | 0.45 |
| sifting, and filters that scan alone | 0.75 | 0.13 |
| cursors and their pools | 0.42 | 0.35 |
| cutting pages, and the links between nodes | 0.43 | 0.19 |
| saving, matching, heads, and the store's upkeep | 0.76 | 0.39 |
| the control thread, and readers who reconnect | 0.19 | 0.23 |
| compiling | 0.45 | 0.35 |
| collecting | 0.49 | 0.11 |

**The machines were busy, so each must do less.** Nothing waited for the disk. Threads waited twice as long for a core as they ran, and the host took 244 core-seconds from the whole machine during the full run, and 55 during the calm one.

**Overload makes an exposure half as dear again.** Streams drift apart, so sheets are loaded, followed and sifted again, and the collector has more to mark.

**Why the last were last.** The two nodes with three of the eight parts finished 6 s after the one with two: they had more work. In calm, the last subscribers are those with compressed or JSON histories, whose threads give way. The worst exposures are the first three, when every node reads the field from its store and is still compiling.
