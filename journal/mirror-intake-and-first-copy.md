# A mirror's own share of the wait, and its first copy

All figures are from virtual machines of 8 cores that ran nothing else, with one node that held a crowded field: 400,000 detections an exposure, and 1.1 GB of shards.
The samples are small, so they show medians and no tail.

## From the feed's last byte to the first alert

That took 80 ms in release 2.0. With the decision [coded against the rows](pulled-feed.md), the mirror decoded it, encoded it as a file, decoded that again, checked it and only then cut the slices.
The register's row waited for the cut as well as for the sync.

Now it decodes and checks once. The cut then runs beside the encoding and the sync, and waits for the tiles in the slice cache. The rows' own cells are worked out while the decision is on its way,
and the warm-up compiles the coding. These changes were timed only together.

| step ends | ms after the decision's last byte, median of 14 |
| --- | --- |
| decoded and checked | 5 |
| cut | 15 |
| synced | 20 |
| in all tiles | 22 |
| the reader's first byte | **64** (47 to 84) |

So two thirds of what is left is the stream's first chunk, which is a node's own code. The sync costs 5 ms beyond the cut. Serving before it would save that, and a power cut could then take back what a subscriber has had. We kept it.

**A mirror of a mirror** gets the rows once the first has checked them, as before. The first used to decode both files again to code the decision for it, and now passes on the bytes that it got.
A hop took 28 to 61 ms, with a median of 35, with both on one machine. About 20 of those are the first mirror's check and sync, since its news names only what is in its register.

**A cold mirror** needed no change of its own. On a disk of 250 MiB/s and 6,000 operations, a reader held 99% of the alerts after:

| field | seconds after the acknowledgment |
| --- | --- |
| warm | 0.74, 0.77, 0.80, 0.90 |
| cold, announced 18 s ahead | 0.75, 0.76, 0.83, 0.86 |
| cold, not announced | 3.89, 3.95 |

One disk reads this field in about 4 s. A field of year ten is five times as large, would not be read in time, and was not tried.

## The first copy

A node gave all public copies one page at a time, and rested half the time, by day as by night. The mirror spends about 15 core-seconds on each GB that it stores, and the node 10, so
200 MB/s needs three cores and two. The limit was the rule, and not the hardware.

| option | outcome |
| --- | --- |
| send runs as they lie on disk | Almost no processor time. But a page is as of one exposure and may come from any replica, and a run is neither. Not built |
| **four pages at once between exposures, and one beside an exposure** | Built. Pages of visits also grew eightfold, since they were three quarters of the round trips |

| node and mirror on one machine | MB/s on the mirror's disk |
| --- | --- |
| release 2.0, on a larger store | 87, 105 |
| now | 284, 340, 345 |

The aim was that no live subscriber is delayed, and **that is not quite met**. Twelve readers asked for pages without pause, on the node's own machine, while crowded exposures came 3 s apart. Medians of eight:

| rest after each page, beside an exposure | the wait, alone | with the copy | the upload, alone | with the copy |
| --- | --- | --- | --- | --- |
| as long as the page took | 0.73 s | 0.85 s | 0.10 s | 0.16 s |
| **seven times as long** | 0.89 s | 0.97 s | 0.11 s | 0.18 s |

The second row is after a restart, so compare only within a row. A node learns of an exposure when it is saved, so the upload and the pages then under way meet the copy at full speed. We think that this is most of
what remains, but did not take a timeline of it. An ordinary exposure, and readers on another machine, were not timed.
