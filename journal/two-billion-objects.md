# Two billion objects on the fewest machines

## The question

No release since 2.0 has run with billions of objects. Those runs spread them over 100 machines, and observed a part of the sky that the grid of stars
did not reach, so the billions lay unread. One machine here has no room for three copies of them, and its nodes would share one disk and one page cache.

With each disk mostly full, and every exposure pointed at the grid, does a night still reach 300 subscribers in time? What does the loss of a machine
at the peak cost them, how long do its shards take to heal, and what does adding machines cost? What would saturate at 100 machines?

## The answer

The survey's night, at up to 40 times its pace, kept every promise through the loss of the leader's machine. Its worst wait was 20.7 s, and the shards healed in 18 s.
**A second night at that pace broke the minute**, for 31 of the 300 subscribers, by up to 415 s. Every answer of both nights was right. Each figure is from one run.

## The method

- **Machines.** Ten virtual machines of 8 AMD EPYC cores and 23.8 GiB of free disk ran nodes with the default 4 GiB. Ten of 4 cores held the subscribers, and one sent. The round trip was 2 ms,
  through tunnels that use the machines' cores. Hosts took a tenth of the processor time on average, and up to 59% of one machine's. Nine machines might have held it: by estimate each would have had under 2 GiB left, and we did not try.
- **The catalogue.** `load survey --exposures 0 --grid-objects 2000000000` ran on every machine. An object takes 26 bytes a copy, which flatters, since it has one detection and all have the same error.
  It takes next to no heap: a lone node with 100 million had 35 MB live.
- **The fields.** We moved the simulated survey's 60 fields onto the grid, and apart from each other. So each, ordinary or crowded, lies on 3 million stars, and 17% of the alerts were of those.
  Three fields were crowded. Twenty visits over 160 days were ingested first. Histories are therefore short, 15 on average. The shards' files were dropped from the page cache every 30 s, and no pointing was announced.
- **The night.** 1,200 exposures with 52.5 million detections came 0.75 s apart, with a backlog of 40. Ten crowded ones in a row came 30 s apart, and after that every hundredth was crowded, with no pause.
  20 whole streams and 280 filters took 867 GB over plain HTTP. The filters and one whole stream used our Java client, on all nodes. The other 19 read raw sockets, notice no silence, and were kept off the machine that was to be lost.
- **The loss.** The leader's machine was destroyed 0.2 to 0.4 s after the fifth crowded exposure was acknowledged. `dead-after-seconds` was 60, not 1,800.
- **The check.** Afterwards every alert went through the verifier, which knew the grid's stars near each detection. All 300 streams had the count and checksum that they were due.
  Arithmetic confirmed all 11,939 look-ups of random stars that were answered meanwhile, in 44 ms at the median and 0.2 s at the 99th percentile. Three more were sent to the lost machine.

The driver was a throw-away variant of `FarNight`. The build was "Test each alert against only the rows around its neighbours".

## Where the time goes

A wait runs from the acknowledgment until a subscriber holds 99% of its alerts. Where a row has several exposures, it gives their medians.
The limits come from plain TCP on the same machines, timed after the nights. One connection alone carried 79 MB/s. A crowded exposure's bytes, between the nodes and to the readers at once, took 4.0, 4.3 and 5.0 s.

| phase | limit | half of the subscribers | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| ordinary, ten machines (100) | 0.27 s: 21 MB on one connection | 0.39 s | 0.50 | 0.79; worst 1.3 | whole streams |
| ordinary, nine (175) | 0.32 | 0.42 | 0.58 | 0.83; worst 5.4 | the worst follow a crowded one |
| ordinary, while three join (194) | 0.35 | 0.59 | 0.79 | 1.25; worst 14.2 | the same |
| ordinary, twelve (562) | 0.43 | 0.50 | 0.69 | 1.46; worst 12.7 | the same, with longer histories |
| the backlog's 41 | 11.4 for the last of them | 6.6 | 12.8 | 13.0; worst 20.7 | mostly on two machines that lost 24% and 39% to their hosts |
| crowded, ten machines (4) | 4.3 | 3.0 | 3.8 | 5.2; worst 6.4 | whole streams |
| **crowded, the leader destroyed** | 4.3 | 5.5 | 6.3 | **7.1** | a whole stream on another node. The one that had to move waited 6.3 |
| crowded, while the shards heal | 4.3 | 5.3 | 9.5 | 10.3 | the copies share the links |
| crowded, while three join (2) | 4.3 | 3.9 | 7.0 | 10.2 and 12.9 | filters on the node that took the lost one's readers, and on one other |
| crowded, twelve, with no pause after (6) | about 5 | 4.2 | 7.5 | 10.0; worst 12.3 | filters, on several nodes. We did not find why they trail the whole streams |

Over the whole night the last subscriber waited 1.1 s at the median, and 16.7 s at the 99th percentile. No upload took over 1.8 s.

| phase | limit | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| loading 19 GB each | 56 s: written once at the 340 MB/s that we saw | 225 s | 274 | 309 | a voter, which hashes the whole grid, on a slow host. Merges write each byte three times |
| starting | | 18 | 25 | 28 | the same machine |
| ingesting about 67 million past detections | | | | 68 | |
| **healing** 77 shards, 17 GB, from the 60 s on | 10: the 1.8 GB/s that plain TCP carried between the nodes | 15 | 18 | **18** | not looked into |
| three machines join, 14 GB each, from their start | 50: the 300 MB/s that one took in | | | 146 | see below. The first to start was also given 79 shards, for the 64 that it kept |

| shares of a node's cores | busy | waiting for the disk | taken by the host | idle |
| --- | --- | --- | --- | --- |
| the night on nine machines | 26%: 16% sending, with the tunnels, and 10% computing | 1% | 10% | 64% |
| the backlog | 46% | 1% | 16% | 37% |
| healing | 47% | 1% | 13% | 38% |

So the nodes mostly wait, for the next exposure or for one connection. A lone crowded exposure is within 1.5 times the wire, and the catalogue's size does not show in it.
A node read 20 MB/s from its disk, in 1,100 reads a second. None held over 3.8 GiB, and the fullest disk had 2.5 GiB left.

## The hard cases

**A new node waited 20 to 45 s for the register (fixed).** For every row that the log still held, a voter had the whole exposure file read, 400,000 detections to a round trip.
A node that is over 256 exposures behind now gets the rows from a register: "Copy a long register from registers, not from exposure files".

**It then copied by pages (fixed).** Each copy that gave up on the register counted as a failure of the link, and twelve of those turn a node from runs to pages, which are far slower.
See "Do not take a wait for the register for a narrow link". Each fix has a simulation that fails without it. On the machines they ran only together.

| three nodes join under load | copies that failed | shards by pages | first shard after | all done |
| --- | --- | --- | --- | --- |
| before, 64 shards each | 17, 34, 45 | 8 each | 41, 50, 84 s | 146 s |
| with both fixes, 51 shards each, on other machines | 0 | 0 | 11, 14, 19 s | 110 s |

For each shard the whole move was hardly quicker, but the second cluster was overloaded at the time.

**Every node reads the whole catalogue once, for Kafka, with no consumer (open).** Between 3 and 8 minutes after the first start, each node took in 130 MB/s for up to 270 s, which is 36 GB, or 18 bytes an object.
We first suspected the table of objects, and then a cone's stream. It fits the count of the unfiltered topic, which each node makes by a stream without histories:
the times of its files agree, and it did not recur after a restart. We took no profile of it. It ran through the backlog and the ten crowded exposures, so their rows above include it, and it cost a node that counted over a core.
A node can copy counts from a peer, but all began before any had finished. [One node now counts for all](bugs/every-node-counts-the-past.md).

**A slow machine loses its whole streams for good (open).** The second night went on from the first, on twelve machines with both fixes: 520 exposures at the same pace, three more machines, and the leader destroyed with no pause.
Histories had grown to 23, so a whole stream needed 52 to 60 MB/s of its connection's 79. Now the three nodes that had joined served subscribers too, and the host of one took half its cores.

| second night | half of the subscribers | 90% | the last |
| --- | --- | --- | --- |
| before the machines join | 0.54 s | 0.69 | 7.5; worst 39 |
| while they join | 0.92 | 2.6 | 109 |
| after the leader's loss | 1.1 | 54 | 343 |
| the last 53 exposures | 16 | 85 | **414** |

The two whole streams on that machine fell behind first. Once behind, they got 28,000 alerts a second even after the night had ended, where 51,000 had been arriving.
Others followed during the join, first on two nodes whose hosts took a quarter. Our client left slow nodes about 90 times, and filters still waited up to 150 s. `status` named the late nodes.
Publishing kept up, no upload took over 2.3 s, and the shards healed in 24 s. At the real pace 1,300 alerts arrive a second, so this takes a compressed night or a long backlog.
But an overloaded cluster serves late readers more slowly than live ones while a third of its cores are idle. We did not find what they wait for.

**Smaller things.** A lost node's readers all move to the next node in their list, and added machines take none of those that are connected. While shards heal, `status` calls every living node not `reachable`, for up to 18 s, since each is copying.

## What would saturate at 100 machines

These are estimates from 9 to 15.

| what | measured | at 100 |
| --- | --- | --- |
| the count for Kafka | 36 GB into each node | **The first wall.** 3.6 TB in all, and no quicker for any node |
| serving everywhere | a node with a whole stream takes in all of it: 44 to 48 MB/s on nine machines or twelve | The same for each such node. Machines add room for subscribers, and shorten no wait |
| one connection | 79 MB/s here | The same. A crowded exposure needs 3 s, unless it is read in parts |
| the slowest host | one of 15 lost half its cores | Several such at any time. They set the last wait |
| the leader's control thread | 0.09 to 0.11 cores, against 0.04 elsewhere | About 0.6 at this pace, if the difference grows with the nodes |
| healing | 17 GB in 18 s | 2 GB in eight shards: seconds, after the 1,800 s of `dead-after-seconds` |
| loading | the five voters each hash the whole grid, in about a minute | The same minute, which is then most of the load |

We did not run queries over the whole catalogue, Kafka's consumers, HTTPS, far subscribers, or long histories beside the billions.
