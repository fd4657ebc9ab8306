# Far links without a mirror

## The problem

One connection carries a window each round trip. At 150 ms a crowded exposure took 43 s, and they come every 30 s. `listen`
also took that for a bad node, and left each node in turn.

All figures are from one shared machine of 32 cores, at loads of 46 to 107. Three nodes with HTTPS were in one network
namespace and the subscriber in another, joined by a program that gave 150 ms, 1 Gbit/s, packets of 1,500 bytes and 0.01%
loss. The sender used BBR. Cubic could not be made a namespace's default there, so no node was timed with it. The
subscriber had a stock receive buffer of 6 MiB, unless a row says otherwise.

## Kernel settings alone

One stock reader, 832 MB, once each. Plain TCP sent 200 MB on one connection.

| node's send buffer | subscriber's receive buffer | stream | plain TCP |
| --- | --- | --- | --- |
| 4 MiB | 6 MiB | 51 s, 16 MB/s | 14 MB/s |
| 4 MiB | 32 MiB | 48 s, 17 MB/s | 16 MB/s |
| 32 MiB | 6 MiB | 43 s, 19 MB/s | 20 MB/s |
| 32 MiB | 32 MiB | 13 s, 64 MB/s | 46 MB/s |

So a larger send buffer pays only if the subscriber raises its own. We ship it for those who do, with `tcp_notsent_lowat`
so that stalled readers cannot each hold 32 MiB. A client that asks nothing of its machine needs several connections.

## Parts or stripes

`part=I/N` existed, but merging parts means comparing every alert, and in Arrow gathering every history row by row. Each
count of parts also has its own windows and compressed blocks on the node. Parts were therefore not built into the clients.

Block boundaries depend only on the alerts. So a node can deal blocks to connections in turn, and a client takes them in
turn, with no copy, in any format. Stripes share windows and compressed blocks with every other whole stream, and a
position is the same as on one connection. The price is that each stripe walks all the alerts.

That price was high for a filter, whose alerts are built for it alone: eight stripes of one that passed two thirds had 3,955 MB
built to deliver 546. A filter's share now counts once for each stripe, so from a tenth on, eight stripes read the whole
stream's windows. They never cost much more than one whole stream.

## How many

New connections, once each, so handshakes count for Python and not for plain TCP.

| connections | 4 | 6 | 8 | 12 | 15 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| plain TCP, 531 MB | 8.3 | 6.2 | 5.8 and 6.7 | | 7.7 | 11.4 |
| Python batches, a replay of 570 MB | 11.1 | 8.5 | 7.8 and 8.2 | 8.4 | 8.9 | 10.5 |

The first guess, one for each 10 ms, was too many. The clients take one for each 20 ms.

## When

A client times `/healthz`. The time to connect would be free, but a tunnel or a proxy hides the distance from it. The
stream opens on one connection, which pins its start, and stays there if any stripe is refused. A filtered stream widens
only once an exposure has given it 16 MiB, since hundreds of 1% readers would otherwise take eight slots each.

Zstandard brings Avro from 832 to 576 MB, and Arrow from 1,028 to 570. It is used whenever the node is far, except for
Python's dictionaries, which are decoded more slowly than the link brings them. A link that is near but narrow would gain
too, and is not detected: its waits look like those for a cold disk, where compressing only adds work.

## Not a bad node

Any long replay waits inside exposures all the time, and so counted as a trickle. Now each 30 MB excuses a second, because a
link of that rate keeps up with crowded exposures.

## Faults

Three crowded exposures were replayed on 8 connections. `listen` gave the bytes of a stock reader with no change of node, and
again when its node was killed after 9 s. Python's batches gave the same ids when their node was paused after 6 s.

## Result

[Performance](figures-of-release-2.0.md#far-links) has the runs. On kept connections the wait is 5.2 to 5.8 s, against a target
of 6. The first exposure on new connections misses it, at 6.4 to 6.8 s, while plain TCP takes 5.9 to 6.4 s for 531 MB. What
is left is the link: 590 MB need 5.0 s of it.
