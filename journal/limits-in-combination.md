# Limits in combination

## The problem

Five requests within the stated limits ended nodes of 4.0.0: [many filters](bugs/many-narrow-filters-run-the-heap-out.md), [a withdrawn pile-up](bugs/withdrawn-pile-up-ends-the-node.md), [large matches](bugs/large-matches-in-json-stop-node.md),
[a wide page](bugs/wide-page-of-objects-ends-the-node.md) and [a long name](bugs/one-long-name-in-a-watchlist-ends-the-node.md). Each limit had a test of its own. What ended the node was a product of two or three, made whole before any budget counted it.

## The choice

What may be larger than its share is made in pieces. What always fits its share takes a turn first. A reservation alone cannot serve the first kind, since a limiter admits an oversized claim alone, and to refuse it would lower a limit.

Pieces are not free: such an answer has no length and no error status. Large cone searches were first sent so too, which broke two tests whose client reads only a `Content-Length`. They fit, and now take turns.

## The test

`LimitsTogetherEndToEndTest` has three nodes and a mirror, 128 columns with the longest names, and about sixty kinds of large request. It sends them alone, many of a kind, and in seeded mixtures, beside an ordinary subscriber.
These runs had five shared cores, with the JVMs told to use eight.

| run | outcome |
| --- | --- |
| 4.0.0 at 512 MiB, three of its six cases | a node ran out of heap in each |
| 512 MiB, seeds 1 and 2 | passed, in 122 and 152 s |
| 4,096 MiB, with 11,200 filters and mixtures of 960 | passed, in 425 s |

In a cluster with one new node and two of 4.0.0, every node gave the same bytes as before the upgrade, for withdrawn pile-ups and large matches in Avro, JSON and Arrow.

It leaves out Kafka, TLS, coverage, and exposures of the largest size.
