# The size of a tile

## The problem

A tile is never split, so a globular cluster that fits in one lands on one shard, and an exposure waits for its fullest
shard. Smaller tiles spread it, but cut an exposure into more pieces. The order changes no alert, but is fixed at founding.

## Time, on three nodes

`bench crowded --seed 12 --warm-ups 3 --exposures 3 --set tile-order=N`, one run each on an idle 32-core machine. A tenth of
that field's objects are in eight clusters.

| order | wait: median, worst, s | core-seconds |
| --- | --- | --- |
| 8 | 0.69, 0.70 | 5.4 |
| 9 | 0.59, 0.69 | 4.9 |
| 10 | 0.61, 0.76 | 5.1 |
| 11 | 0.64, 0.70 | 5.1 |
| 12 | 0.72, 0.82 | 6.0 |

Order 10 with another seed gave 0.78 s, so these waits do not differ by more than the noise. Only order 12's processor time
stands out. An ordinary exposure took 0.128 s at order 12, and 0.119 s at 10. This test cannot show imbalance: each of three
nodes holds every shard, and a lone subscriber is bound by its socket.

## Balance, by counting

So I counted one crowded exposure's detections by `Charter.shardOf`. The figure is the fullest shard over the mean, as
the median of ten seeds. "Survey" is the simulator's crowded field. "One globular" has 400,000 detections, a quarter of
them in one Plummer profile with a radius of 3′, which is meant to be harsh.

| order | tiles | survey, 64 shards | survey, 512 | one globular, 64 | one globular, 512 |
| --- | --- | --- | --- | --- | --- |
| 8 | 230 | 3.0 | 13.5 | 11.7 | 90 |
| 9 | 810 | 2.4 | 8.6 | 9.1 | 68 |
| 10 | 3,100 | 1.6 | 5.5 | 5.1 | 35 |
| 11 | 12,000 | 1.3 | 2.7 | 2.4 | 12 |
| 12 | 47,000 | 1.15 | 1.7 | 1.5 | 4.7 |

## Time, on twelve machines

Crowded exposures to 300 filters and a stream in 40 parts, on the same 4-core machines, with one run of each order and two
exposures for each [way of filtering](filters-where.md). Waits in seconds:

| order | whole | picked | sifted |
| --- | --- | --- | --- |
| 10 | 2.63, 3.38 | 1.87, 2.09 | 1.40, 1.52 |
| 11 | 2.48, 2.79 | 1.85, 1.89 | 1.63, 1.69 |

The differences go both ways, and are within those between runs of order 10. We had hoped for a gain, but twelve nodes hold
five shards each as first choice, which evens out most of the imbalance, and the wait there is set by the clients' links.

## The choice

Orders 8 and 9 are less even and not measurably faster. The counts favour 11, which halves the imbalance of a large
cluster, but neither 3 nor 12 nodes showed a gain. So the default stays at 10. Order 11 was not timed on 100 machines, where
at order 10 the busiest node outside the log spent under twice the median's processor time.
