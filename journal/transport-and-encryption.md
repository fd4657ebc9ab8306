# Messages between nodes, and what encryption costs

All figures are from a 32-core virtual machine that other builds and benchmarks kept at a load of 15 to 80. Core-seconds
are steadier there than wall times, so they carry the argument.

## The problem

One network carries 16-byte heartbeats and replies of hundreds of megabytes, and a small request may have a huge reply.
A heartbeat that waits behind a large reply looks like a dead node. The opposite failure matters as much: after a power
cut or a partition, TCP keeps a dead connection for many minutes, and doubles its retry delay all the while. And traffic
between machines must be encrypted without spoiling a one-second target.

## Keeping small messages moving

| option | verdict |
| --- | --- |
| two connections a peer, chosen by the request's size | Not built. The caller does not know the reply's size, so replies would have to change connection, which needs sessions. Two connections also fail separately |
| shortest message first | Not built. It has the best mean, but callers that keep a slow link full of 2 MiB windows would starve a larger message for ever |
| one connection, messages cut into 64 KiB pieces that take turns | Chosen |

A small message then waits for at most 256 KiB in our own buffer, and for what the kernel has already taken. With four
4 MiB replies always in flight on the connection, a ping took 0.45 to 0.7 ms at the median and 3 to 7 ms at the 99th
percentile, against 1 to 3 ms at the 99th when idle. That is on loopback; a slow real link was not measured. The log has a
connection of its own anyway.

The property test for framing found one bug at once: a message of a single piece, cancelled while half read, was still
delivered, because only messages of several pieces were looked for.

## Noticing a dead link

Each side sends a heartbeat every second, and closes after 4 s of silence. That one rule also bounds what a paused peer
can hold of our memory, and how far TCP's retry delay can grow. Closing a TLS connection politely waits 3 s for its last
message to leave, which to a dead peer it never does, so that wait is cut to a millisecond.

The price is traffic that grows with the square of the nodes. With 90 endpoints in one JVM, each calling every other
(8,010 connections; 100 would pass one process's limit of open files there), the heartbeats took 0.9 to 3 cores in all, so
0.01 to 0.03 a node. Making all the connections at once, in a cold JVM, took 5.3 s, and 6 were closed before their first reply; in the next round
all worked. Running out of files in the first try also showed that sockets which never begin a handshake had no bound. Now
the oldest of 1,024 is closed.

## Encryption

`TransportBenchmark` in the tests, on one loopback connection, counting both ends. For the plain row, the TLS handler was
taken out of `PeerConnection` in a scratch copy.

| | GB/s | core-seconds a GB |
| --- | --- | --- |
| plain (three runs, alternating with the next row) | 1.61, 2.21, 2.32 | 0.95, 0.88, 0.87 |
| BoringSSL | 1.40, 1.45, 1.74 | 1.32, 1.36, 1.18 |
| the JDK's TLS (three rounds of one earlier run, beside BoringSSL's 1.41 to 1.54 GB/s) | 1.12, 0.88, 0.92 | 1.77, 2.22, 2.07 |

So BoringSSL adds about 0.4 core-seconds a gigabyte, and the JDK's TLS about 1.1. Two thirds of the cost is there
without any cipher.

On the main job, with five nodes so that alerts do cross the wire (`bench crowded --scale 0.25 --nodes 5 --exposures 7`:
100,000 alerts and 218 MB an exposure), as median and worst:

| in the order run | upload, s | wait, s | core-seconds |
| --- | --- | --- | --- |
| plain | 0.069, 0.101 | 0.43, 0.70 | 3.6, 4.7 |
| TLS | 0.081, 0.124 | 0.38, 0.78 | 4.0, 6.9 |
| plain | 0.141, 0.168 | 1.03, 1.16 | 5.1, 6.1 |
| TLS | 0.064, 0.085 | 0.39, 0.48 | 4.6, 6.3 |

Two pairs are too few, and the machine's noise is larger than the effect. The figure for one connection predicts about 0.1
core-seconds an exposure here, or 3%.

With three nodes, each holds every shard and alerts never cross between nodes, so the cost should be smaller still.

TLS is therefore always on, even on loopback. A switch would save a few percent of the CPU, and would make the
tested setup differ from the deployed one. Peers are trusted by the cluster's own authority and not by host name, and
certificates last 50 years: an expiry or a clock jump that splits a cluster at night is a likelier harm than a stolen key,
for which there is `cluster rekey`.
