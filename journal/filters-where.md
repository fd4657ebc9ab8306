# Where filters run

All figures are from three nodes on one 32-core machine that others were using (load 10 to 60), on crowded
exposures of 400,000 alerts. Histories grew with each run, so each row gives its exposure's size.

## The problem

On 100 machines, 300 filtered subscribers are three to a node, and each wants 1%. A node that pulls the whole
exposure to serve them moves 880 MB for 26 MB of use, and the cluster builds every alert 100 times. On three
machines the same subscribers are 93 to a node, and between them want most of the exposure.

## What was built

- **At the stream server** (commit `43b946e`): whole alerts come to the node, and filters run on their columns.
- **Picking** (`d21685b`): owners build light alerts, once, and cache them for all stream servers. A server runs its
  filters on those, and each subscriber asks the owners for only the alerts that passed. Unwanted histories are never sent.

Sending the filter itself to the owners was not built. A watchlist can be 80 MB, and would have to go to every
owner or be cached there, with a lifetime; and 300 filters would run on each owner for each of 100 servers'
requests. Picking costs one more round trip and 40 MB of light alerts a node instead.

| subscribers a node | way | exposure | fetched by a node | wait | nodes' core-seconds |
| --- | --- | --- | --- | --- | --- |
| 3 filtered | whole alerts | 1.2 GB | 1,216 MB | 0.34-0.38 s | 8.9-10.2 |
| 3 filtered | picking | 0.9 GB | 58-66 MB | 0.37-0.57 s | 6.9-10.5 |
| 3 filtered | picking | 1.05 GB | 57-71 MB | 0.40-0.48 s | 7.0-8.6 |
| 93 filtered | whole alerts | 0.94 GB | 940 MB | 0.68-0.87 s | 13 |
| 93 filtered | whole alerts | 1.08 GB | 1,190-1,570 MB | 0.74-1.6 s | 18-21 |
| 93 filtered | picking | 1.27 GB | 970-2,300 MB | 1.3-1.8 s | 30-37 |

With three replicas on three nodes nothing crosses a network, so "fetched" (`skytile_stream_fetched_bytes_total`) is
what would on a larger cluster, where 1.2 GB is a second or more of wire and encryption. That wait was not measured.

## The choice

Each way wins somewhere, so a node chooses for each exposure. It adds up the shares that its subscribers have
lately taken, counting a full stream as 1, and picks while the sum is under a quarter. The quarter is a guess between
the two cases measured. A subscriber that picks over 16,384 alerts falls back to the shared windows, since it would
hold its own plan even while stalled. The choice cannot change a stream's bytes, and a test holds it to that.

I had expected picking to save processor time as well. On one machine it saves almost none: a light alert's summary
needs the whole history read, which is most of the cost of a whole one. The saving comes only when many servers share
one owner's cached light alerts.
