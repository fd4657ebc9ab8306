# Heads from the owner, histories from the nearest replica

## The problem

A whole alert with a long history is 0.3% scalar fields and 99.7% records. The fields should be worked out once in a site, where the [state](owners-state.md) is. The records should cross no link that they need not.
With short histories the reverse holds: a second pass over the index costs more than the fields do.

## The choice

We first meant to have one call that gives a whole exposure's heads, with short histories inside. But a watchlist of one star would then pay for a cold field's every history, and nothing would bound a reply before it was made.
So the list stays, and `heads` and `whole` name the alerts that they want.

Both are the old `BuildAlerts`, with the heads as a further component of an order. Release 3 skips it and walks, so no feature level is needed. In a cluster of five with two nodes upgraded, whole, light, filtered and partial
live streams had the same bytes on old and new nodes. Conditions are no longer pushed down. An old node that sends some gets the full list, and filters it as it always did.

`OwnerBench`, in core-µs an alert:

| history | one walk for both | a hot head, and a join |
| --- | --- | --- |
| 6 | 1.2 | 1.0 + 0.7 |
| 60 | 4.9 | 1.8 + 3.8 |
| 3,000 | 90 to 103 | 2 + 59, or 2 + 15 once the store keeps the history ready |

Hence the line at a mean of 4 KB. Below it, a stream with no filter asks for no heads.

## A wrong guess: streams that are behind

At first all that was not live took the plain walk. With 5,000 subscribers, a slow first exposure put streams a few seconds behind. There an alert cost six times as much, so they never came back:
waits stayed at 19 s, and the pool of queries, nearly all in walks, took more time than any other. Now such a stream asks the owners too, who give the heads that they still have and change no state for it, and its histories are joined in the same way. That is not yet timed at this size.

## What is left

With 20,000 detections five times a second and a mean history of 1,000, three nodes of eight cores on a crowded machine took 64 core-ns an entry: sockets 13, saving and matching about 14, the copy of histories 4.5,
finding their tails 6, heads 5, lists 2, planning and sending 7, compiling and collecting 9, calls 4. The aim was 25, which sockets and the write path use up by themselves there.

- **A chunk of long alerts has about one alert a shard,** so all that is done for a shard is done for an alert. A request's shards now share a few threads, and an alert with no history needs no order. We did not time these alone.
  The first form kept its threads until the request was done, which would have let one replay hold up all look-ups.
- **Short alerts still take two passes over the index,** one for the list's lengths and one to build. The first is an eighth of the delivery pool's time. The size of a part's cells matters more:
  twelve parts cost that pool 4.9 core-µs an alert with cells of order 12, and 2.5 with order 10, since every part read every leaf.
- **The first two exposures of a stare cost about twelve usual ones each,** much of it in code that is not yet compiled. Piles of twins in the rehearsal give it long histories in 24 exposures.
  In one pair of runs, compiling during the first three exposures fell from 7.7 core-seconds to 4.6.
- A list still asks every shard, in one call for each node. A shard that the exposure missed costs one look at its visits. With eight parts and 256 shards, an exposure of 1,000 rows costs about 60 core-ms in the pools of delivery, most of it by the shard and not by the row.
