# The HTTP server: blocking handlers on Netty, and who may use up what

All figures are from a 32-core machine that other work kept at a load of 20 to 70, so single runs
vary by a third or more.

## The problem

One port carries three things that want different servers. The stream sends the same bytes to 300
readers, and must cost no more than the sockets do. Ingest takes bodies of up to hundreds of megabytes,
with refusals in a fixed order. Everything else is open to the internet, on a node with a 2 GiB heap
whose JVM exits when it runs out.

## Event loops for bytes, threads for handlers

Netty moves the bytes. Each handler runs on a thread of its own and may block, and pulls its body as an
`InputStream`. So gzip is `GZIPInputStream`, multipart is mime4j, `100 Continue` goes out at the first
read, and a route reads from top to bottom. The alternative, Netty's aggregator, decompressor and
multipart decoder in the pipeline, was not built: it takes a body in before the route has had its say
about tokens and memory, and holds it whole before splitting it.

The worry was the cost of handing bodies across threads. It is small. Upload to acknowledgment with curl,
three nodes and three synced copies, in seconds (every run, the first of each kind included):

| body | 40,000 rows | 400,000 rows |
| --- | --- | --- |
| CSV | 0.104 0.066 0.054 0.055 0.054 | 0.417 0.243 0.209 0.335 |
| 200 CSV parts | 0.191 0.072 0.058 0.044 0.033 | 0.198 0.137 0.191 0.185 |
| gzipped CSV | 0.041 0.034 0.036 0.037 0.031 | 0.284 0.234 0.206 0.209 |

2,000 exposures of one row, on 64 connections, took 2.6 s.

## Fan-out

A stream writes its own chunk framing below Netty's encoder, so that one chunk can be many slices of
shared direct memory. `FanOutBenchmark` sends 88 MiB to each of 300 loopback readers, alternating with a
blocking thread for each plain socket. GB/s, in four rounds:

| write size, writes in flight | plain sockets | chunked responses |
| --- | --- | --- |
| 64 KiB, 2 | 16.0 16.1 14.8 17.8 | 12.9 13.4 18.4 19.1 |
| 256 KiB, 2 | 14.1 19.0 19.8 16.9 | 14.3 18.9 19.3 19.1 |
| 1 MiB, 2 | 19.2 22.1 18.3 28.8 | 18.6 21.3 25.9 31.3 |
| 4 MiB, 1 | 25.6 24.6 22.4 24.6 | 21.6 26.7 26.5 25.6 |

From 256 KiB up the two cannot be told apart, with NIO and the kernel's own buffer sizes. That left
nothing for native epoll or a set `SO_SNDBUF` to gain, so neither was tried.

## Memory for bodies

A body takes its whole share of a budget before it is read. Growing a share piece by piece would let
half-read bodies wait for each other for ever. A body of unknown size is charged as the largest.

An exposure keeps a share while it waits for its predecessor, which looks like a deadlock: the
predecessor may be waiting for that memory. Two rules break it. The lowest id is first in line, and an
exposure that waits gives up after 2 s with a 425. Sent last first, 24 exposures of 400,000 rows were all
saved in 4.6 s, nine of them after one 425.

## What the first version got wrong

- **Read-ahead was outside every budget.** A body could buffer 2 MiB while its handler waited for
  memory. With 2,560 public requests that is 5 GiB, by arithmetic. The window is now 16 KiB until the
  budget admits the body, and is a copy, because one-byte chunks pinned the buffers that they came in.
- **One pool of places for all public routes.** Stalled uploads could fill it, and then `/v1/status` and
  `/readyz` were refused. They are public, but the telescope's side and load balancers need them, so they
  have places of their own. A place is also freed when the answer is ready, not when it has been read.
- **Tokens were checked on the event loop**, and a check reads a file. Two threads now do it, before a
  request takes a place, so a flood of wrong tokens takes none.
- **A multipart body with no parts saved an empty exposure**, for ever. A test expected the parser to
  refuse it, and it did not.

`GZIPInputStream` takes `available() == 0` to mean that no further member follows, which on a socket
would drop rows without a word. The body's `available()` therefore waits until it knows.

After these, on a real node: six bodies of 371 MiB at once, eight gzip bombs of 4 GiB, four tables of 40
million rows, and then 6,000 connections stalled in their heads or bodies. Every body got its answer, the
node peaked at 2.7 GiB, and during the stall 40,000 rows were acknowledged in 0.50, 0.08 and 0.09 s.
