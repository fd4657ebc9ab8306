# Parts by place

A part was a hash of the object's id. So each of twelve parts read and unpacked nearly every leaf and block of an exposure, and delivery to twelve parts cost 33 core-µs a detection against 18 to one.
A survey whose first exposure has recipe 3 now deals out HEALPix cells of order 10, whatever its tile order. Older surveys keep the hash, since an object never changes its part.

At first a cell's part was its number times the golden ratio, modulo 1. That spreads any run of cells more evenly than a hash does. The table has the largest part over the mean, for 100,000 objects spread evenly
over a square, averaged over 40 places.

| side of the field, parts | **order 10, hashed** | order 10 | order 11 | order 12 |
| --- | --- | --- | --- | --- |
| 10′, 4 | 1.69 | 1.44 | 1.18 | 1.07 |
| 30′, 4 | 1.23 | 1.09 | 1.04 | 1.01 |
| 30′, 12 | 1.64 | 1.38 | 1.14 | 1.06 |
| 1°, 12 | 1.33 | 1.15 | 1.05 | 1.03 |
| 3.1°, 12 | 1.11 | 1.03 | 1.02 | 1.02 |
| 3.1°, 64 | 1.37 | 1.15 | 1.08 | 1.06 |

We began with order 12, for small fields. But a leaf covers about one cell of order 10, so all twelve parts still read every leaf. With exposures of 400,000 rows on a loaded machine, listing and building took
4.9 core-µs an alert at order 12 against 2.5 at order 10. In another pair of single runs they took 2.3 at order 11 against 1.4.

We chose speed, because parts matter where there are many alerts, and so in large fields. The price is that a field under half a degree is divided unevenly, and one under 3′ may fall into a single part.
The commits "Deal objects to parts by cells of 1.7 arcminutes" (c11c922b) and "Deal objects to parts by cells of 3.4 arcminutes" (48c7e2c1) replaced the two finer orders.

## Parts that follow the shards

Shards deal out the same cells, by a hash. So each part still had a cell or two in most shards, and an exposure of 40,000 was read in 3,000 calls of 13 rows, each of which opened a leaf in every level.

Now a cell's part comes from that very hash, with its bits reversed. The lowest bits choose the shard, so they count the most, and with 256 shards each of twelve parts is 22 of them. It holds for any power of two,
and depends on no setting: another tile order has the same parts, at the old cost. Listing and building fell from 7.1 core-µs an alert to 3.8.

The price is the table's first column: the largest of twelve parts of a usual field is 1.11 times the mean, not 1.03. Dealing shards by the golden ratio too would keep both, but stored shards cannot change,
so loads, backups and mirrors would have had to carry two rules for ever. "Make each part of a stream some whole shards" (2c9e942c) replaced the golden ratio.
