# From 3 machines to 100, and on paper to 1,000

The current figures and their method are in `docs/performance.md`. All of it is one run for each size, at commit
`d8139e6` or just after. What follows about causes is arithmetic on those runs; we took no profile there.

## What we expected, and what came

We expected the single resolver and the single log to show first. They did not: an ordinary exposure takes 0.4 to 0.5 s at
every size, with 60 million objects or 2 billion, and a crowded upload only went from 0.3 to 0.4 s.

We also expected 12 machines to beat 3 on a crowded exposure. They tie, at 3.5 s.

| machines | what a serving node moves for a crowded exposure | so |
| --- | --- | --- |
| 3 | Nothing in, since it holds every tile. 1.7 GB out, for half of the subscribers. | Its own link is the limit. |
| 12 | Its 27 filters and its parts want over a quarter of the stream, so it pulls whole windows: 650 MB in, about as much out to its peers, and 320 MB to subscribers. | Traffic between nodes is twice that to subscribers. |
| 100 | Three filters, so it picks: 8 MB of listing, 40 MB of light alerts, and what passes. | The clients' links, and a fixed 50 MB a node. |

So the middle size is the awkward one. The quarter at which a node stops picking was chosen on one machine, where a
fetched byte is free. It should follow the share of tiles that the node holds itself. Picking on 12 machines would pull
about 280 MB in place of 650. We have not tried it.

A rehearsal on 12 machines with four 8-core clients, an hour of work earlier, gave 4.7 s (5.5 at worst). There the four
clients' links alone needed about 3 s.

## A mistake in the method

After timing, each client of `bench` reads every exposure again to check it. The check was still running after five
minutes on 100 machines, and two nodes were much busier than the rest: it seems that all twenty clients read from the
first nodes in their list, 140 GB through a link or two. We stopped fifteen of them to get the other five's figures.

## A thousand nodes and ten years

Ten years are about 3,000 nights, 3.6 million exposures, 150 billion detections and 10 billion objects.

| resource | need | verdict |
| --- | --- | --- |
| disk | 150 billion × 51 to 65 bytes × 3 copies: 23 to 29 TB | 23 to 29 GB a node. A hundred nodes would do. |
| the log | 16 MB for a crowded exposure, to four followers | the same at any size |
| the resolver | 0.3 core-seconds, and 14 MB of questions and answers | the same, but in 1,000 messages |
| slices | 21 MB × 3 copies, from five voters | the same, in 1,000 replies |
| spreading one exposure | 2,900 tiles at order 10 | three to a node, so a dense tile shows; use order 12 |
| the register | 540 MB of each voter's heap, and 250 MB in a snapshot | raise the voters' `memory-mib`. A snapshot is one message of at most 512 MiB, so this holds for about twenty years. |
| heartbeats | 5,000 a second, and while an exposure is unpublished each makes the leader look at 4,096 shards | **the first thing to saturate**: some 12 million steps on the control thread for each exposure. The mark should be kept up incrementally. |
| streams | each serving node asks every owner for its listing | quadratic in messages. Serve from a few dozen stream-only nodes. |
