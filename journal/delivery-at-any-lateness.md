# An alert costs the same however late its reader is

Delivery was rebuilt in three steps. This entry has the whole design and what its first pieces measured. [Each step](#what-remains) has its own.

## The problem

In release 4 an alert's cost depended on who else read it, and when. Readers who were together shared one walk for the head and one read for the history.
Readers who were apart each paid for both, and a history costs 10 core-µs with all its neighbours, 75 alone, and 700 alone from the disk.
So a crowd that had scattered cost more than the node had, and stayed scattered. [Three nights collapsed](bugs/overload-lowers-the-rate.md). Each cure had been a rule that herds streams together, and each left a gap.

`bench scattered` shows it in five minutes. One node of two cores and 1 GiB serves 7 whole streams and 280 filters of 1% each, with an exposure of 5,000 rows every 0.7 s, which takes 63% of it.
The readers leave one by one over 50 s, and come back together. Every file leaves the page cache every 13 s.

```
./skytile bench scattered --shape 1x2 --set memory-mib=1024 --interval 0.7 --cold
```

| build, one run each on a shared machine | calm, core-µs an alert | while behind: core-µs; rate against calm | the rear, from 50 s behind, after 100 s |
| --- | --- | --- | --- |
| 4.1.0 | 17.6 | 41; 0.70 | 66 s |
| with the head log alone | 18.5 | 34; 0.84 | 45 s |
| with the spool too | 18.2 | 29; 0.98 | 28 s, after 80 s |
| with the live lane's caches halved too | 12.6 | 26; 1.12 | 17 s |
| **as it is now,** with fewer states and pages in memory too | 16.8 | 26; 1.07 | 20 s |

The calm figure moves between 13 and 19 with the machine's other load. Every reader was checked in the first run and the last, and the other three were stopped before that.

So the crowd now gains on the present, but is not on time within the minute. In the first 10 s back an alert still costs 137 core-µs, while sheets are loaded again, the spool fills and the collector is short of room.
Afterwards the old scheduler keeps two groups, and the rear's sheets are spooled though nobody follows it. Parts A and B below remove both causes.

**At a higher load it still collapses.** With `--interval 0.53`, which takes about 75% of the node, the rate while behind was 0.40 of the calm one, and 0.41 on 4.1.0. The rear went from 50 s to 83, and to 95 on 4.1.0.
The first 30 s back were worse than before, at 50 MB/s for 160. Neither run was checked or profiled. The likely cause is that sheets leave the cache between a reader's turns, and cost more to load from the owners than from their old files.
Profile that run first.

| what the head log costs elsewhere, one run each | 4.1.0 | now |
| --- | --- | --- |
| a backlog with no reader, on 3x2: detections a second; core-µs each | 643,000; 7.5 | 462,000; 12.5 |
| the same, delivered in three parts | 370,000; 14.6 | 324,000; 18.1 |
| `bench paced` on 1x4, with 12,500 alerts a second and 600 filters: 99th percentile; core-seconds | 0.11 s; 22.3 | 0.11 s; 23.0 |

The first two are `bench rate --detections 40000 --fields 20`. Nobody wanted those heads before, and a whole stream of short histories still walks them a second time.

## The design

```
owner:   decided exposure ─▶ list ─▶ states or walks ─▶ pages ─▶ head log (memory, then a file)
server:  owners' pages ─▶ sheet ─▶ one sift ─▶ hits by filter
reader:  position ─▶ its hits ─▶ heads + prefixes of spooled histories ─▶ socket
```

A reader holds only its position. All that it needs is found by that position, at about the same price whenever it comes. Then nothing is gained by keeping readers together, and the rules that do so can go.

### The head log

**Who works heads out, and who keeps them.** Three places were weighed.

| keeper | for | against |
| --- | --- | --- |
| every stream server keeps all | a late reader's heads are local | Each node takes and packs every row, read or not. At 0.8 µs a row, twelve nodes would add 10 core-µs to the 12 that a row costs in all. It cannot scale |
| one node for each exposure, in turn | one call for a sheet | Every row crosses a link once more, also when nobody reads, and a live reader waits for two hops |
| **the owner of the shard** | Nothing crosses a link unless it is read. The field is read from disk once in a site, by the node whose page cache then has the histories. Work, disk and scans divide by the nodes | A dead owner's nights are walked again by its successor, when they are read |

Each site has its own owners, so a site reads a field once, and a mirror owns everything.

**The unit** is a *set*: all alerts of one exposure in the shards that one node made together, merged into the stream's order and cut into pages. A piece for each shard would have been simpler, and proof against changes of owner.
But 10,000 rows in 256 shards are 40 to a piece, under 55 columns whose headers take 13 bytes each. A failover just adds a second set to the exposure.
A set names its shards, so a reader can tell that it is complete. That is why only a listing of whole shards is ever logged, and not whatever rows some request named.

**A page** has a column for each value that Avro writes, found by walking the schema, so a new recipe or a declared column needs no code. Values stay as bits, and so a NaN keeps its payload.
A column is frame-of-reference packed, through a dictionary if that is smaller. The prototype had byte planes, differences and Zstandard, and 50 bytes a row. We gave that up, because a late filter wants 1% of the rows, and any row here is read without the others.
The previous detections are 96 bytes more before packing, and mostly incompressible.

| a row of that benchmark, in pages of 1,400 | packed | as Avro |
| --- | --- | --- |
| bytes, with the previous detections | 121 | 227 |
| core-ns to pack; to unpack | 850; 600 | |
| core-ns for a filter on one or two fields | 19 to 49 | 135 to 160 |

**Order.** Running states need exposures in order, and the old code let requests come in any, which took `RecentHeads` and two trailing owners. Now `HeadMaker` is one chain of jobs, and a job passes over the shards that the log has by its turn.
`HeadFollower` adds one job at a time, so a live reader never queues behind a follower that lags by hours. A reader who comes before the follower has up to 32 earlier exposures made first. With more, those are overtaken, and are walked later in the pool of queries.

**Threads and bounds.** Jobs run in the live delivery pool, below saving and deciding, so heads fall behind in a backlog. On full cores they still take a share from it, as the table above shows. Four pages are under way at once. One task at a time writes.
Pages that wait for it take at most half of the log's 64 MiB, and past that their file is given up. Files take a quarter of what would be spare without them, which is checked every second, and the earliest exposure goes first.
Thirty nights are counted back from the last exposure's. A file stays an hour in any case, since a survey that is played quickly passes 30 nights while its readers are seconds behind.

**Keys.** A file's name has the history's digest, its night, its length and its directory's checksum. So a start opens no file, and a lost history's heads are never found. They stay until they are pruned.
The digest does not cover this code. A release that packs heads otherwise, or mends a previous detection's rule, must raise the number in `HeadFileName`.

**What is made again.** A request says whether its stream goes through whole exposures. Only then is a missing set made, and only within the kept nights. A few rows of an old exposure are walked, as before.
So are rows whose page would be over 64 KiB of reading for each. A page that turns out damaged costs its request a walk, and the next request makes the set again.

### The spool

It holds histories by object, as they are sent. A history only grows, so one extent serves all earlier alerts of its object, by a prefix. `withdrawnIds` serve if their count is the head's.
It belongs to the stream server, since a late reader should cross no link for each history. It is filled through the owners' ordinary call, which reads a cold field on one replica.

**When to write** was the hard part. To write everything takes 180 MB/s in the galactic plane, from the disk that must read the field. To write what open streams still need fails in the benchmark, whose readers are disconnected while they fall behind.
So nothing is written ahead. Each sheet has an account of what late streams have spent on it, where a scattered row counts 16 times, and the whole sheet is spooled once that passes its size.
This is the rent-or-buy rule: a sheet costs about three readings at most, it needs no knowledge of who will come, and a lone replay writes nothing.

Files are written once, in 2 MB. Appending in place dirtied 916 MB for 16 in the prototype, so a field that returns is spooled again, and its newer extents take over. Stares are left to `HotHistories`, which appends in memory, and sheets whose mean history is over 16 KiB are never spooled.
The index is on the heap, at 64 bytes an extent, which bounds the spool at 786,000 extents by default. The page cache is its memory.

### The sift, as it is to be

A server keeps a sheet as the owners' pages and a map of rows, and runs the `Sieve` over their columns once. The hits are kept apart from the sheet, by the filter's form and not by its entry in the index, so that they outlast both the sheet and a reconnection.
A filter that has no hits there scans alone, at 20 to 50 ns a row, until such scans have cost as much as a new sift. 5,000 filters take 0.13 cores together, and 55 alone.

### The two queues, as they are to be

- **Cores** go round the clients, as `FairPool` already does, with a weight for whole streams, which equal turns put last. A turn is one block of one stream.
- **Misses** on the disk go oldest first, a whole sheet to a read, with a quarter shared equally among clients so that a stranger's replay starves nobody. `Rota` is nearly this queue already.

No stream ever waits for another. Readers beyond the log and the spool pay the store's price, in the second queue.

### The roofline

| at 100,000 alerts a second, histories of 1,000 and 5,000 filters | cores |
| --- | --- |
| saving, matching and heads | 3.6 |
| packing those, and unpacking them for three servers | 0.1 and 0.2 |
| sending to 5,008 sockets: gathered, or copied | 2.3 or 4.3 |
| sifting and appending | 0.6 to 1.6 |
| rendering that is not shared, and progress marks (estimated) | 2.7 to 4.8 |
| all, where 4.1.0 needs 26 | 10 to 15 |

In `bench scattered`, a delivered alert needs about 6 core-µs to cross the socket, 3 to come from the spool and under 1 for its head. Saving, matching and the first reading add 5, spread over its ten readers. The prototype reached 15.
A scan of stored nights needs 20 to 50 core-ns a row and 121 bytes from the disk, so a month of 300 million rows is 15 core-seconds, and 36 GB. The disk decides, until a scan reads only its columns.

## Wrong guesses

- That the head log would make the sheets' files needless as it stood. Five tests of `CatchingUpTest` failed without them, because an order that had lost its heads walked them again along with its histories. Such an order now asks the log first.
- That a component may start a task when it is built. That drew from the simulation's random numbers, and seven tests got other surveys than they were written for. The log now starts when the node first hears from a leader.
- That a sheet in the cache has its heads. Those of late whole streams do not, so at first they never filled the spool.
- That the caches no longer needed halving once the sheets' files had gone. With 400 MB live in a heap of 512, the collector took 30% of the cores in the first 20 s after the readers' return. The live lane's are now always halved.
- That a follower which lags is harmless. `bench paced` loads 2,121 visits in seconds, and its readers then took the states past all that were left. Walking those took 79 core-seconds for 22, and the 99th percentile went from 0.11 s to 0.33.
  Overtaken exposures now give way, and the benchmark waits until the nodes are idle, which is how the figure above was taken. The work is still done, and the wait beside it has not been timed again.
  Waiting for idle nodes makes `bench paced` lighter than the run that was slow. So that run stands as a fault until it is repeated without the wait.

## A filter that waited in vain

`CatchingUpTest.aFilterKeepsTheMinuteBesideASlowWholeStreamAndALightOneThatRunsAhead` gives a filter of a seventh 50 s for a backlog of 30 exposures, and it began to fail. We suspected the spool, and the heads that give way.
Neither has any part in it. We timed the filter after skipping 0 to 15 of the simulation's random draws.

| build | timings | the filter's seconds | over 50 s |
| --- | --- | --- | --- |
| 4.1.0 | 8 | 44.5 to 51.2 | 2 |
| with the head log and the spool | 16 | 49.4 to 51.2 | 14 |
| the same with nothing spooled, or with no heads giving way | 4 each | just as with them | 4 |
| with no `Pacing` | 16 | 41.2 to 47.7 | 0 |
| filters may lose 5 s, and not 10 | 16 | 47.4 to 50.7 | 2 |
| filters may lose 3 s | 16 | 46.2 to 49.4 | 0 |
| no wait for a whole stream that is five exposures back | 16 | 41.2 to 47.7 | 0 |
| **no wait for one that is five back, and has spent 2 s on its exposure** | 16 | 40.4 to 47.2 | 0 |

So 4.1.0 had the fault too, and passed by its timing. We did not find out why the mean has risen by 2 s since.
`Pacing` judged by the exposures' ages whether a whole stream was near, and in a backlog those are all alike. The filter waited for a stream that was about six exposures back and took 4 s for each. It lost its 10 s, and went on alone before that stream had come.

With a smaller loss allowed, one or two of the tests of overload fail. The distance alone passes them all, but at a quick cadence five exposures are only a second or two, and filters that far ahead should still wait.
The chosen rule left a simulated overload at two exposures a second exactly as it was, in two timings. It has not been timed on a real node.

## What remains

**A. Readers** (`publish.stream`)

The convoys have gone. [Its entry](a-reader-is-a-position.md) says where the design changed, and that `bench scattered` still falls behind at 0.53 s.

**B. Pages from end to end** is done, and has [its own entry](pages-from-end-to-end.md). It changed the unit, the order and the keys of the head log as they are described above.

**C. One spool** (`spool`, `publish.send`)

It is done, and has [its own entry](one-spool.md).

Not yet measured: scattered readers on three nodes or a mirror, fields that never return, a real night, `bench paced` at full size, and a crowded exposure's wait.
