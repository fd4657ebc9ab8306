# Heads stay packed from the owner to the filter

This is part B of [delivery at any lateness](delivery-at-any-lateness.md), which built the head log but left it behind the old calls.

## The problem

The log made a late reader's heads cheap to find, and everything else dearer. A profile of `bench rate --shape 3x2 --detections 40000 --fields 20`, with every alert delivered, showed where.

| share of the nodes' processor time | |
| --- | --- |
| the walk for the head log | 23% |
| a second walk, for the whole stream, which could not use those heads | 20% |
| packing and writing pages | 4% |
| listing, twice, of which two thirds went on measuring histories in the index | 3% |

A sheet was a listing, then a request that named every row, then a reply in Avro that the owner had unpacked row by row, and that the server decoded again for its filters. A filter over the past ignored the log.
Every exposure, however small, cost a reading of every shard and a file.

## What was built

```
owner:   group of exposures ─▶ list ─▶ walk ─┬▶ pages ─▶ head log
                                             └▶ short histories, for five seconds
server:  range ─▶ pages ─▶ sheet ─▶ columns for the sift, and rows unpacked for whoever takes them
```

**One call, `ReadHeadPages`.** It names a range and a scope, or else some alerts. The owner answers in two steps that other callers need anyway.
`LogScan` lists a range from the log and says what that lacks, and the screener uses it with a filter. `HeadLookup` cuts named rows out of pages. What either lacks is listed or walked, and packed, so the server sees only pages.
A page of which every row is wanted goes as it is stored. Otherwise each column's bits are gathered without unpacking a row, so a reader of one part in twelve moves a twelfth of the bytes.

**Every sheet that is sent has heads.** Release 4 guessed whether a sheet should have them, from the lengths of its histories (`DeepFields`, `paysForHeads`), and so had to measure every listing in the index.
Heads are now there anyway and tell the lengths, so the guess, the measuring and the walk without heads are gone. A live span of about one sheet makes no listing at all.
A larger exposure still has one, from the visits alone, so that its first sheet need not wait for its last head.

**One walk for both.** Three ways were weighed.

| way | |
| --- | --- |
| the whole stream takes the logged heads, and adds histories from the store | It saves only the formulas, which are a quarter of a short walk. The index and the blocks are read again |
| the stream's walk gives its heads to the log | The log would have to wait for readers, and that is a rule that herds them |
| **the log's walk keeps the histories for a moment** | Chosen. Nobody waits for anybody, and a miss costs what the first way does |

The price is that a short history now comes from its owner, where a server used to read its own replica. We put a link at 1.5 ns a byte, and a second search took about 3 µs, so the line is drawn at a mean of 2 KiB.
What has not been read does not give way for five seconds. Otherwise a crowded exposure, whose heads are made faster than one socket takes them, would push out each history just before its reader came.

**Groups.** A set now covers consecutive exposures of up to 32,768 detections, and consecutive sets of one page share a file. The follower takes whatever has gathered, so groups grow with the load, and a lone exposure does not wait.
A file's name can no longer hold one digest. Each set has that of its last exposure, which covers the earlier ones, and it serves while the register has that digest.

**Scans.** Each column has its own checksum, in the file's directory. A scan reads the columns that its filter names, and the ids only if a row passes.
A screened sheet names its rows by their places, so the log and the store must list just the same. The plan was to have the log pass over last limits and previous detections, as the store's scan did. We made the store's scan exact instead, since the promise is a filter on any field.
Release 4.1 still lists more for a filter on last limits. If such a sheet is listed by both releases during an upgrade, its check fails and the stream is cut and resumes.

**What was missed** has one mechanism, `HeadBackfill`, in place of the follower's list of overtaken exposures. The follower is now just a position. The backfill waits until no exposure has come for a minute, since a cold field takes the disk for longer than a night's cadence leaves it free.

**Pages in order.** On a cold field an owner's four pages shared the disk, and all ended together, so nothing was sent until the whole field had been read. They now share one crew, which takes shards first come, first served.
Smaller pages and sheets gave a first alert at 0.79 s for 1.04 in a trial on a year-ten field. We kept the sizes, since each sheet costs a sift and a write to every subscriber that it has rows for. The shared crew has not been timed on that field.

## What it measured

`bench scan --shape 1x4 --fields 16 --scale 0.8` has 3.9 million alerts in the page cache, and each filter passes one in 10,000. This is one run of five repeats, on cores that other programs also used. Release 4.1 scanned 0.05 to 0.45 million rows a second.

| filter | million rows a second: median; worst | core-ns a row |
| --- | --- | --- |
| `flux` | 27.5; 14.5 | 54 |
| `rise30` | 34.2; 21.7 | 41 |
| `score * (peakFlux - baselineFlux) / fluxErr` | 16.1; 7.5 | 77 |
| `flux - lastLimitFlux` | 18.4; 13.5 | 49 |
| `flux - prevFlux` | 22.5; 19.6 | 46 |

The scan itself is about a third of that time. A replay takes a tenth of a second, and the compiler, the collector and the alerts that pass have the rest.

**The cost of a delivered row has not been shown to fall.** `bench rate --shape 3x2 --detections 40000 --fields 20 --exposures 100 --verify 0` was run once, on a busy machine, after this work and the new scheduler and spool.
The figures beside it are from earlier and longer runs, in which the compiler had a smaller share. No pair was run side by side, and that is the first thing to do.

| detections a second; core-µs each | 4.1.0 | the head log alone | now |
| --- | --- | --- | --- |
| a backlog with no reader | 643,000; 7.5 | 462,000; 12.5 | 597,000; 9.6 |
| delivered, in three parts before and twelve now | 370,000; 14.6 | 324,000; 18.1 | 212,000; 22.7 |

A profile shortly before had the second walk gone: adding histories took 3% of the processor time, where that walk had taken 20%. But a whole stream of short histories now pays for what it used to skip.
The spool's search, claim and keeping took 8%, cutting pages for the parts 4%, unpacking 2%, and the links 7%. The compiler took 12%.

With exposures of 1,000 rows and no reader, a profile gave the heads about 8 core-ms an exposure, of which the walks were 6.4. Listing and writing took 0.3. Another profile, with longer histories and no groups, had given them 32.
The rate of such exposures was not timed on quiet cores.

Where an unread head's time goes, in a backlog of short histories:

| | share |
| --- | --- |
| finding the objects in the index of each unmerged run | 32% |
| reading their blocks, and decoding them | 27% |
| the last limit; the outburst score; the other formulas and Avro | 8%; 7%; 9% |
| packing | 12% |

So the floor of 1.5 core-µs is the formulas and the packing, and the rest is the store's. Only fewer searches would lower it. Walking several visits of a field together would do that in the benchmark, whose 20 fields come round every two seconds, and not in a night. We did not build it.

## Wrong guesses

- That a set whose file was pruned could be forgotten. On a nearly full disk, each of twelve readers of a part then had the whole exposure made again, and delivery took about four walks a row. The newest 1,024 sets now stay known whatever becomes of their files, and a set is made again only where it would be kept, or for a failed owner.
- That a walk's histories could give way once all of them had been read. Rows that the spool serves, and rows with no history, are never asked for. So the room filled, and over half of the walks kept nothing. They now give way once a reader has touched them or gone past them.
- That a filter over the past would be screened. Where a whole stream had lately passed, it took that stream's sheets, at 1,000 core-ns a row, of which 600 went on telling the spool of heads that it already had. A replay now takes shared sheets only where their hits know its filter, and the spool is told only of rows that are news to it.
- That steps in the pool of queries are free. While other programs fill the cores each step waits, and with two more of them a filter took 3.6 times as long as the whole stream in `StarvedQueriesTest`. The screener's first thread now scans pages too.

## What remains

- A new filter that starts fewer than 120 exposures back, where others have just read, still loads whole sheets. A screen would cost it a tenth or less, but its histories would not be shared.
- A whole stream that is on time should pass the spool by for short histories that nobody else wants.
- Short histories travel to the owner as heads and come back as whole alerts. A call for the histories alone would save about 450 bytes a row on the link.
- Scans from the disk, on three nodes, and of a real month have not been timed.
- Stored running states were not tried.
- `owner` and `heads` have grown by about 1,200 lines. The old calls could not go: a member of release 4.1 makes them, and exposures older than the log need them.
