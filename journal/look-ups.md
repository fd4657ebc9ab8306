# Look-ups: fresh, bounded, and out of ingest's way

Figures are from three nodes on a 32-core machine that other work kept at a load of 50 to 70.

## Freshness

No look-up may lack what another node has published. Each one asks the leader for the last decided
exposure, by a quorum read, and names it to the replica. Caching that number would save about 2 ms of a
light curve's 3.5 (medians: 0.8 ms for a route that asks nobody, 2.6 ms for a bare quorum read), and
would break the promise for as long as it was cached. It is not cached.

## Whose threads

Look-ups first shared the workers that match and publish exposures, on the guess that they are too small
to matter. An alert by id is not small: its id does not say which tile has it, so each of 64 shards reads
its list for that exposure, 400,000 rows in all for a crowded one. `wrk` with 64 connections on each
node, asking for one such alert, against exposures of 40,000 rows:

| look-ups run on | look-ups a second | acknowledged to published, ms |
| --- | --- | --- |
| no flood | | 23 to 93 |
| the workers | 1,590 | 109 167 201 125 134 159 |
| eight threads of their own | 1,690 | 114 59 63 69 34 45 |

The flood lost nothing, and exposures no longer queue behind it. An index from alert to shard would make
that look-up constant, at the price of more bytes for every detection; it was not built.

## Paging a cone

The ids are the spatial index, so a page is "the next ids in the cone's cover", and the cursor is an id.
The server keeps no state, and any node can go on. Tiles only list ids in ranges. The node that was asked
tests them against the cone, after it has cut the merged lists to one step's size, so trigonometry is
spent on a page's worth of objects and not on 64 pages' worth.

The cover is a little larger than the cone, and its rim can hold a globular cluster. Scanning until the
page is full would make one public request unbounded. So a page takes at most 12 steps, and may be short
or empty with a `next`. A test puts 200,000 objects just outside a cone to hold it to that.

Simple Cone Search has no paging. Cutting its table without a word would be a wrong answer, and version
1.03 has no mark for an overflow, so a cone that is too large is an error unless the client set `MAXREC`.
Its first tables were VOTable 1.4, where astropy's validator rejects the old UCDs that the protocol
demands; they are now 1.1.

## With 100 million objects

Three nodes with one replica of each shard, just bulk-loaded and so in the page cache, at a machine load
of about 30. `bench ordinary --exposures 30 --look-ups` timed 543 of each kind during ingest, in ms:

| look-up | median | 99th percentile | worst |
| --- | --- | --- | --- |
| alert | 10.9 | 46.3 | 114.5 |
| light curve | 8.2 | 28.4 | 39.6 |
| cone of 1 arcminute | 8.9 | 36.5 | 72.3 |

That is inside 50 ms, narrowly for alerts. An earlier run, on the shared workers with a small catalog and
a machine load of 73, missed: 103, 65 and 237 ms. A cold cache was not measured.

## Alerts by id

Three nodes gave 8 clients about 500 alerts a second, at 8 core-ms each. An id does not name its shard, so each look-up decoded the exposure's visit in all 256, with a task for each.

| step, on shared cores | core-ms an alert, after some thousands |
| --- | --- |
| before | 6.9 to 8.9 |
| one task, which stops at the hit, and remembers which chips each visit has | 2.7 to 2.9 |
| one quorum read in place of two, beside the build | 2.4 |
| the visits' keys in place of their chips, on quiet cores | 1.8 to 2.3 |

Chips took a twentieth of the memory, but did nothing for an exposure that is sent without them. The keys' 16 MiB hold about 90 ordinary exposures, and a look-up in any other still reads half of its visits.
The quorum read is now over a third of the cost. It stays, because the manual promises a 503 without a majority. Callers could share it, which was not tried. [The rates](rows-from-heads.md#against-the-build-before) are with those of the table.

## Outbursts without rests

The ranking worked for half a second, and then rested as long. Meanwhile it answered at once, so a client that followed the manual polled thousands of times.
The rests guarded nothing, since anybody may open the same filtered replay, and streams share the cores fairly. A request now reads a night as one stream, for up to 5 s, and so is as quick as the head log is.
Nights of one or two exposures gained little time, at about 30 ms each. A full night was not run.
