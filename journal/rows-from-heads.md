# Rows that go on from their heads

## The problem

[The table of objects](table-of-objects.md) was brought up to date by walking the whole light curve of each object that an exposure had touched, on every replica.
In a real night each field is cold. So the owner read it once for the alerts, and half a minute later all three replicas went through it again, for a table that nobody might ask.

The figures here are of one ordinary field of 40,000 detections a visit, a fifth of them junk, after 600 visits: 4.9 million objects, on three nodes with three replicas.
The shards' files were dropped from the page cache before each exposure. We counted the time and the bytes of the queries' threads alone, from `/proc`, for the 55 s after it.

| for one exposure, in three runs | core-seconds | MB read | MB written |
| --- | --- | --- | --- |
| every replica walks | 4.9, 5.5, 4.6 | 1,235, 1,445, 1,331 | 70, 284, 65 |
| owners go on from rows, tails and heads | 0.63, 0.65, 0.64 | 3.6, 4.5, 4.3 | 0.6, 0.6, 1.3 |

That is 33 KB an alert before, and 0.1 KB after. There the patches were still in memory, as with few fields. When a query had to read them from a cold disk, it read 47 and 49 MB, which is 1.2 KB an alert.
After eleven such exposures, the CSV of all 330,000 objects with more than one detection had the same hash as the earlier build's, which walks.

## The options

Only the last was built, so the other figures are arithmetic.

| design | why not |
| --- | --- |
| Only owners walk, soon after the heads | It reads little, since the field is cached, and keeps a third of the time. But that third grows with the histories, and all the reading returns whenever upkeep lags |
| The walk that makes a head makes the row too | It is on the live path, running states do not walk, and 30 more columns would triple the head log |
| Fold the head log into the table, exposure by exposure | Every head between the two exposures must be there. A page has rows of all the owner's shards, while the table is stepped shard by shard. Heads lack the other bands' extremes and sums anyway |
| **Fold the new detections into the row, and take four fields from one head** | chosen |

The store already gives the tail of a curve from its newest levels. The totals are a fold over the detections in the order of their ids, so they can stop and go on, if the row keeps what the fold held.
That is only each band's sum, as a double, and its count of unmeasured fluxes. The nights and each band's last time would be more, so a detection that is earlier than the row's last is walked instead.
The score, the outburst and the rises do need the history, but only those of the newest primary alert are shown, and its owner has just worked them out. However far the table lags, an object needs one head.
Whatever is missing falls back on the walk, object by object, so the head log stays a mere cache, and there is no new state to be wrong.

## The table's own bytes

Going on from a row means reading it. At year ten a field has 8 million rows, nearly all junk, which is 200 MB, or 5 KB an alert. Two changes avoid that. Neither was timed by itself.

- **Long histories always lie in the patch.** The base then has only rows that are as cheap to walk as to read, whose curves the owner has just had in its cache. No exposure needs the base.
- **A save writes only the patches,** unless a base has changed. A file had 32 stretches, which at that age is eight fields, and each save copied all their bases. It now has 8.

Appending to the file would have been simpler, but `Disk` writes each file once.

## What it costs

The other replicas have no heads. They now wait until no exposure has come for an hour, and then walk each visited field once, which is about 10 KB an alert for each of them, less if a field was visited twice.
That reading was moved into the day, and not removed. If an owner dies at dawn, the next replica has a night to walk before it can answer a question about the whole sky, and such a query may be refused at 50 s until it has.
Copying the owner's patches would end both costs. It needs a new call between nodes, and was not built.

Upkeep also stays 15 to 30 s behind the exposures, so that their heads are made. A query that comes before they are walks beside the owner, and shares its reads.

## Long sorted answers

A million rows by flux took 12 s and 51 core-seconds here. Their rows were fetched 4,000 at a time in the answer's order, so each of 245 batches read every block of the table for a few rows.
The serving node now fetches 49,000 at a time, shard by shard, and puts them in order itself. That alone, with the next scan running meanwhile, gave 4.0 s and 13 core-seconds on shared cores.
A window of 100,000 would save about 1.2 core-seconds more, but takes 70 of the queries' 128 MiB. Keeping the window packed, and picking each batch out of it, came to 1.2 core-seconds of overhead on paper.

Sorting the ranks was then a fifth of the time. A radix sort of the columns spent half of it on its smallest buckets. Sorting one packed number a row gained nothing at first,
because a method reference was allocated for each row, in code that had not yet been optimized. Encoding Parquet on a second thread did not show on shared cores.

## Against the build before

`bench-objects --objects 3000000 --shape 3x2` ran three times on each build, in turn, on a quiet machine. We cut its repeats to fit, and it checked its answers.

| | before | after | aim |
| --- | --- | --- | --- |
| a million whole rows by flux, as Parquet | 20.2 to 21.7 s | 3.5 to 4.4 s | **3 s, missed** |
| alerts by id a second, to 8 clients, in the first 8 s | 600 to 640 | 1,730 to 1,860 | |
| the same from 16 to 24 s, once compiled | 770 to 790 | 3,110 to 3,300 | 3,000 |
| the outbursts of 30 nights | 1.4 to 1.6 s, in 246 to 344 requests | 0.8 to 1.1 s, in one | |
| the first query after one more exposure | 0.22 to 0.28 s | **0.28 to 0.41 s** | |

The last row is worse, and we did not find why. That survey's histories are all short, so it gains nothing from heads, and its patches now go to their bases twice as often.

These are of the aged field on quiet cores, with two for each node, from one series of each build.

| | before | after |
| --- | --- | --- |
| a million rows by flux | 12.0, 10.5 s | 3.6, 2.6, 3.3, 3.2 s |
| the same by id | 5.1, 3.2 s | 3.1, 2.4 s |
| 100,000 by flux; 1,000 | 1.13 s; 0.11 s | 0.33 s; 0.10 s |
| alerts by id a second, at 30 KB of JSON each | 435 to 540 | 1,060, rising to 2,400 |

A count of the whole sky took 0.6 s just after a cold exposure, and 0.4 s three seconds later. The build before took 0.4 s on this fast disk. **A slow disk and a crowded field were not run.**

