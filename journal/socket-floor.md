# What lies between us and plain sockets

## The problem

Once warm, a wait is 1.5 to 2.5 times what plain loopback sockets need for the same bytes. The peer, sending from Kafka's page
cache, had beaten us at 300 full subscribers, and we suspected `sendfile`. Was there a design that avoids our copies?

All figures are from a 32-core AMD EPYC virtual machine (family 26).

## Where a lone subscriber's wait goes

Timestamps in each stage, in milliseconds after the acknowledgment, for one exposure of each size, on a shared machine:

| stage ends | ordinary | crowded |
| --- | --- | --- |
| decision committed | 4 | 14 |
| slices cut and appended | 8 | 37 |
| alerts listed and planned | 10 | 55 |
| first alert written | 15 | 58 |
| last alert written | 57 | 382 |
| one plain socket, for comparison | 22 to 25 | 170 to 220 |

Three quarters or more is one connection. Its thread spent 225 ms of a crowded exposure in the kernel, copying and clearing pages.
Building the alerts, about 1.1 core-seconds, is spread over many cores and stays ahead of it.

## Tunings that did nothing

| change | ordinary wait, s | crowded wait over one plain socket |
| --- | --- | --- |
| none | 0.047, 0.047 | 1.7 |
| windows put together on the thread that built their last part | 0.047 | |
| and 16 windows read ahead from the start, not 4 | 0.047 | |
| four times as much queued for the socket | 0.051 | 1.8 |
| windows of 0.5, 4 or 8 MiB, not 2 | 0.055 (4 MiB) | 1.4 (0.5 MiB), 1.8 (8 MiB) |
| huge pages for the windows | | 1.9 |

The 1.4 comes from a slow plain socket in that run; its wait was no shorter. We had expected a gain from the second row, since the
first window's last step queues behind later windows' first ones.

## Sending from files

A small C program sent 870 MB, in windows of 2 MiB, to loopback readers. The machine was idle. Seconds for the sending alone, two runs:

| way | 1 reader | 23 readers | 100 readers |
| --- | --- | --- | --- |
| `write` from shared memory, as we do | 0.16, 0.21 | 0.47, 0.43 | 1.92 |
| the same with a send buffer of 256 KiB | 0.25, 0.26 | 0.34, 0.34 | |
| `sendfile` from `memfd`, blocks of 128 KiB | 0.23, 0.29 | 0.38, 0.38 | |
| the same, blocks of 1 MiB | 0.28, 0.24 | 0.40, 0.36 | 1.25 |
| `sendfile` from ext4, blocks of 128 KiB | 0.20, 0.16 | 0.36, 0.33 | |
| the same, blocks of 1 MiB | 0.18, 0.12 | 0.31, 0.30 | 1.15 |

Filling the files cost another 0.2 to 1.7 core-seconds. They cannot be reused, because the kernel may still be sending from a page long
after the call has returned.

So `sendfile` would gain up to 1.7 times at a hundred full streams on one machine, and little for one. We did not build it into the product:

- It cannot encrypt, and a node that listens beyond loopback uses HTTPS by default. It would speed up the benchmark and no deployment.
- The gain needs a real file system. Publishing would then depend on a disk that may be full or slow, and that the log syncs to.
- A survey's subscribers are behind a network that is far slower than any of these rows.

The small send buffer keeps the copies in the processor's cache, but would cap a subscriber 100 ms away at about 5 MB/s.

## The rest of 300 subscribers' time

A profile of a crowded exposure to 20 full and 280 filtered subscribers, in core-seconds of all three nodes: 6.3 in the kernel's sockets,
5.5 reading and building alerts, 1.1 comparing numbers in filters, 1.0 copying what passes, 0.9 collecting garbage and 0.8 flushing tiles,
of 20 in all. The subscribers need the same cores.

| change | core-seconds in the profile |
| --- | --- |
| Comparisons read a sign bit. We had thought `a <= b ? 1 : 0` free of branches, but it took 6 ns a row | 1.1 to 0.8 |
| A filtered block's buffer grows eightfold, not twofold | 0.44 to 0.17 |
| The history's reader is no longer passed to a rare call, which kept it out of registers | 0.74 to 0.63 |
| The summary finds a band's rows first, without a branch | not profiled |

Alternate runs, before and after, as each run's median wait in seconds:

| machine | before | after | plain sockets |
| --- | --- | --- | --- |
| family 25, idle | 1.48, 1.38, 1.40 | 1.35, 1.42, 1.36 | 0.73 to 0.83 |
| family 26, a new seed for each pair | 0.96, 0.82, 0.64 | 0.85, 0.64, 0.59 | 0.57 falling to 0.33 |

On the idle machine the gain is within the spread, though ordinary exposures went from 0.219, 0.206 and 0.204 s to 0.192, 0.184 and 0.188.
The second row mostly shows its host growing quiet: the same code and sockets ran 1.5 times as fast five minutes later. So whether the
target of 1 s is met on that machine depends on its neighbours.

## Not built

Appending the decision right behind its exposure would save one commit: 4 ms of 57, or 14 to 28 of 380. The decision would have to name
the exposure's content, in case the lead was lost and regained between the two, which is a change of the log's format.

A subscriber who wants the stream sooner than one connection allows reads it in parts.
