# HATS catalogs

**The problem.** Astronomers cross-match large catalogs in LSDB, which reads HATS: Parquet files for HEALPix cells of about equal numbers of rows. Our shards are the opposite, since each has tiles from all over the sky.

## Sorting

Only the last of these was built, so the others have reasons and not timings.

| option | why not |
| --- | --- |
| Merge all shards' pages as they come | A page of each of 4,096 shards is 16 GB, and a backup's shards would all be open. |
| Ask the shards for one cell at a time | The cells are not known until the rows are counted. Each would cost up to a request for every shard, and would need its neighbours' detections. |
| Spill sorted runs of rows of one width | It takes scratch room: 64 bytes a detection, and 200 an object. |

With one width, bisection in a run gives a cell's exact count, so there is no histogram and no index. Both tables and their margins go through the same code. The runs are read by system calls, since a mapping would count as resident.
Memory holds some 40 bytes for each stretch of a run in a partition, which by estimate fills the heap at some tens of billions of detections. `_metadata` is written from the files' own footers, one at a time.

On 25 million detections of 5.1 million objects it took 40 core-seconds against the plain export's 27, and 2.0 GB resident. The margins were 1% of the bytes.

## What LSDB needs

- **A detection's `_healpix_29` is its own cell.** Its object's id would keep light curves together, but LSDB prunes cones and splits partitions by that column, so it would lose detections at the edges.
- **Margins, in a collection.** Without a margin a cross-match misses pairs at the edges, and `open_catalog` finds one unasked only in a collection. A join by `objectId` needs it too, so it is at least 1.5 match radii wide.
- **Margins of empty cells.** The other catalog may have a row just across the edge of our last partition.
- A margin takes the rows whose square on the association's grid touches the cell. That code already unfolds the faces at the poles and corners. It takes some rows too many, which LSDB's own distances then drop.
- Margins' files end in `.pq`, so that a search for `*.parquet` does not count their rows twice.

LSDB 0.9.0 fails in a cell that has only a margin if a cross-match's right suffix is empty, since it finds that side's columns by their suffix. Its default suffixes work. No other version was tried.

## The tests' Python

conda-forge's LSDB brought Python 3.11 and pandas 2, where the other tests have pandas 3. So it has its own environment, which takes 1.2 GB and seconds to install.
