# Keep hot histories as Avro, and look for nothing that is not there

A stare sends the same 12,000 histories five times a second. Alerts go out by object id, and shards are dealt by tile, so a shard is asked for one object at a time.
Each such read took a leaf and a block from each of up to fifteen levels.

`PaceBench stare 20000` plays that, with histories of 1,700 among lone noise. The figures are core-ns an entry, from separate runs on an overloaded machine.

| each change, on top of those above | write | list | match |
| --- | --- | --- | --- |
| before | 93 | | 8.8 |
| [one pass over a block](history-layout.md), and time tables that are shared and kept | 62 | | 7.6 |
| hot histories | 6.1 | | 9.5 |
| bisecting a leaf for a few ranges, and ten levels | 6.8 | 3.7 | 6.1 |
| filters of leaves, and lengths from hot histories | 5.4 | 1.0 | 6.2 |

At a history of 100,000, writing fell from 55 to 3.6. At 110, which is too short to be kept, one object at a time costs 150 against 170: there the pieces are all the cost.

## Why Avro, and on the heap

**Overtaken:** they have [left the heap](stare-under-pressure.md) and [the store](cost-of-an-entry.md), and some now come in at their first use.

Packed blocks would hold twice as many, but cost 15 ns to decode where a copy costs 4. The heap has a way to drop caches before it runs out, and the room outside it belongs to
alerts on their way. A hot history is an exact prefix of a curve that never changes, so it needs no invalidation: it is keyed by the opening of its shard. Two readers may append the same tail, and
records that it has are passed over.

448 MiB hold 10 million entries. That is one of three nodes' share of this stare. **A stare of 100,000 detections with such histories needs about 1.6 GB a node, so at the default most of it pays the price in the second row.**

## Which to keep

Dropping the least recently used keeps nothing of a cycle that does not fit, and pays for filling too. So a history comes in at its second use, and only pushes out one that has been idle
four times as long as the newcomer took to return. `HotHistoriesTest` shows that of ten times what fits, the same share stays, and that it moves with the stare.
A survey's ordinary field returns after its mark has been overwritten, so it is seldom kept.

## New objects

We had not expected misses to matter. But in a cluster's profile, 30% of the samples were leaves read for listings and for objects that no level has. Each part of a stream reads them again.

A filter in the run would have needed a new format. Instead a leaf's Bloom filter is made when it is first searched, and is kept with its directory, at two bytes a key. Making them costs a crowded field's listing a fifth more, or 0.08 core-µs a detection.
Caching whole leaves would take ten times the memory. Matching asks by area, so it still reads its leaves, and is now the store's largest cost in a stare.

Matching as of an exposure inside a layer used to work out the sums from all its histories. It now takes the later rows off the index's sums.

## What lost

An object's unflushed rows lie in six arrays of each slice, so we kept each joined layer's records ready as Avro. At a history of 110 that cost 152 ns an entry, against 145 without.
Their memory brought the flushes forward, which made more levels. They came with 762b7ec6, and 183d6268, "Drop the memory layers' ready records, which gained nothing", removed them.
