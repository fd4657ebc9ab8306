# Whole nights on release 5

## The question

[The whole night](whole-night.md) collapsed on release 4 whenever its nodes were short of cores, and no night had run since delivery was rebuilt.
With a lost node and 100 s short of cores, are 300 subscribers on time within two minutes of the shortage's end, and within 1.5 s otherwise? How does 4.1.0 do on the same load?
And are [late streams still slow beside idle cores](bugs/late-streams-leave-cores-idle.md) when the nodes are separate machines?

A night needs 32 cores for over half an hour, and our one machine was taken by the release's other checks. So six nights at a time ran side by side on borrowed machines:
three of eight cores and one of two for each, and one of eight for each release, which worked out what the subscribers were due.

## The answer

**The aim is missed.** The rebuilt delivery collapsed in all three nights, and 4.1.0 in none. We found and fixed two causes. Since then one night of three was on time within the two minutes, one took 163 s, and one stayed behind until the night had ended.
That is about what 4.1.0 does on these machines, and 4.1.0 is quicker while nothing goes wrong. No subscriber got a wrong alert.

## The method

- **The night** is [that of release 4](whole-night.md#the-set-up) at full size: 1,200 exposures of cold fields a second apart, with a backlog of 40, ten crowded exposures, and the leader lost at the fifth of those. 20 whole streams and 280 filters take 3.66 TB.
- **The shortage** begins at the 680th exposure. Each survivor has four cores for 60 s, and then one for 40 s.
- **The machines** are virtual, with AMD EPYC cores and 24 GB of free disk, which left the spool 4 GB, or about 28 exposures. One connection between two of them carried 103 to 145 MB/s each way, through tunnels that use their cores. A disk read 620 to 930 MB/s.
- **The readers share the nodes' machines,** a third on each, since no link could carry their bytes. With the tunnels they take a tenth of the cores. Those of the lost node hand their places and checksums to the next machine, and resume there. So one survivor has 200 readers.
  Release 4's nights had one disk, no links and eight more cores for the readers, so their figures do not compare with these. The driver was a throw-away variant of `FarNight`.
- **The check.** A lone node of each release took the same exposures. Every stream had to have the checksum of what its filter selects from that node's replay, of which the verifier read 1.6 million alerts and found nothing.
  Streams that we stopped early were checked as far as they had come, except for the 167 that the table names.

Builds ran side by side on different machines, and not in turn on the same. A wait runs from the acknowledgment until a subscriber holds 99% of its alerts, and an exposure's is that of its last subscriber.
*On time* means ten exposures in a row within 1.5 s. *Calm* is the ordinary exposures outside the backlog, the shortage and the catching up after each. *Steal* is the share of a survivor's cores that its host took during the night.

## Every night

| build | steal, % | calm: median; 99th percentile, s | backlog drained, s | the loss, s | on time after the shortage | worst wait, s | exposures over a minute | streams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4.1.0 | 10, 3 | 0.64; 11.1 | 42 | 5.2 | 129 s | 73 | 53 | right |
| | 0, 4 | 0.42; 1.8 | 17 | 5.4 | never; done 44 s after the night | 86 | 265 | right |
| | 2, 2 | 0.52; 1.6 | 19 | 5.0 | 119 s | 47 | 0 | right |
| release 5 at 7930d3a8 | 2, 6 | 0.61; 1.3 | 35 | 8.2 | never; 411 s behind at the end | over 411 | 491 | right; 180 stopped early |
| | 4, 2 | 0.67; 1.4 | 39 | 6.8 | never; 250 s | over 250 | 337 | right; 147 stopped early |
| | 5, 5 | 0.62; 1.9 | 47 | 7.2 | never; 391 s | over 391 | 504 | right; 177 stopped early |
| with the first fix | 12, 3 | 0.69; 600 | 119 | 303 | never; 549 s | over 825 | 934 | 133 right; 167 stopped and not checked |
| | 2, 9 | 0.64; 1.2 | 23 | 6.8 | never; 313 s | 354 | 409 | right |
| | 2, 2 | 0.69; 1.3 | 28 | 6.7 | never; 340 s | 435 | 385 | right |
| **with both fixes** | 3, 3 | 0.66; 1.3 | 17 | 7.9 | **163 s** | 57 | 0 | right |
| | 3, 4 | 0.70; **4.2** | 23 | 7.4 | 73 s | 41 | 0 | right |
| | 1, 4 | 0.67; 1.3 | 23 | 8.5 | **never; done 80 s after the night** | **174** | 290 | right |

In the second and third nights at 7930d3a8, a script of ours ended one survivor 90 s after the last upload, so the other could not finish. With the first fix alone, hosts took up to 56% of a machine during the first night's backlog, and 29% of one during the second's recovery.
Apart from the backlog's, no upload took over 1.3 s with both fixes.

## Where the time goes

These are the three nights with both fixes. Each took 1,518 s to upload, as planned. Where a row has several exposures, it gives each night's median.
The limits are arithmetic. A node takes a third of a cold exposure from each peer, or half from the one that is left, at 120 MB/s. A whole stream has 130 MB of an ordinary exposure, and about 740 of a crowded one. The backlog and the recovery are counted by the cores that a calm exposure takes: 2.7 core-seconds a machine, and 3.9 on the busier survivor.

| phase | limit, s | half of the subscribers | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| the first 300 | 0.36 | 0.41, 0.46, 0.47 | 0.45, 0.55, 0.55 | 0.47, 0.57, 0.58; worst 2.3 | whole streams, which have more to take |
| the backlog's 41 | 14 for the last of them | 9.3, 10.4, 10.9 | 10.1, 12.4, 14.5 | 10.6, 14.5, 14.9; worst 21 | those of one machine, in two nights |
| crowded, three nodes (4) | 2.1 | 3.9, 3.5, 3.1 | 4.8, 4.1, 3.9 | 5.5, 4.7, 4.5; worst 7.4 | whole streams |
| crowded, the leader lost | 5.1, with the freeze of 2 | 6.0, 6.4, 6.7 | 6.6, 6.7, 7.5 | 7.9, 7.4, 8.5 | whole streams |
| crowded, two nodes (5) | 3.1 | 3.2, 3.7, 3.7 | 4.5, 5.0, 5.7 | 5.3, 5.9, 6.5; worst 14.1 | whole streams. We did not look into the worst |
| ordinary, two nodes (70) | 0.54 | 0.61, 0.48, 0.67 | 0.65, 0.64, 0.83 | 0.71, 0.68, 0.90; worst 1.7 | whole streams |
| the shortage (100) | | 1.0, 0.8, 1.1 | 1.1, 1.1, 1.3 | 1.2, 1.1, 1.3; worst 41 | nothing moved on one core. Four were enough |
| from its end until on time | 40 in all | 8.7, 10.6, 1.8 | 9.0, 11.2, 57 | 36, 15, 103; worst 174 | the whole streams of the survivor with 200 readers |

| shares of a machine's cores, % | the node computing | the node in the kernel: sockets and files | readers and tunnels | waiting for the disk | taken by the host | idle |
| --- | --- | --- | --- | --- | --- | --- |
| the first 300 | 15 to 19 | 7 to 8 | 6 to 8 | 1 | 2 to 4 | 60 to 70 |
| the backlog | 39 to 43 | 21 | 11 to 12 | 4 to 6 | 2 to 4 | 17 to 19 |
| ordinary, two nodes | 21 to 24 | 11 to 12 | 8 to 10 | 1 | 3 to 5 | 48 to 56 |
| the busier survivor of the third night, while it lost ground | 49 | 22 | 8 | 4 | 2 | 14 |

So a calm night waits for the next exposure and for the links, and a late node is short of cores. Those limits belong to our design. 4.1.0 has every replica read an announced field, so no history crosses a link.
Its first 300 exposures waited 0.34 to 0.40 s, and its crowded ones 1.9 to 2.1 s. It read 115 MB/s from each disk for that, where release 5 reads 45.

## The two causes

**The rear missed its turns.** A stream orders its next chunk once the last is begun, but it was woken only when that had come. So while others waited too, all whole streams together had one chunk on its way, of the eight that late streams may have.
They got 0.2 exposures a second beside two to four idle cores. [Release 4.0 had the same fault](catching-up.md#why-being-behind-was-still-dear) in other code. The fix is one line: "Wake a stream when its waiting chunk is begun".

**Late streams waited for the link, and for each other's blocks.** A late node sent its peer 100 to 160 MB/s, which is all that a connection carries. And streams that were behind could have eight blocks built at once, which is one call of six, so a block waited 1 to 5 s for its turn.
Their histories of up to 16 KiB now come from the node's own replica, with 32 blocks and 16 shared chunks at once: "Read late streams' light histories where they are wanted".
The price is that a cold replay of such histories uses one disk where it used three, and that late nodes which share a disk each read it. We timed neither.

## What each change gained

We made 39 runs on pairs of nodes with 200 and 100 readers, after 120 to 142 visits. The shortage left them two cores and then one, and so about 80 s behind. A milder one, like the night's, left them 37 s behind.
The figure is the busier node's whole streams, in exposures a second, from 20 to 100 s after the shortage. One a second only holds the lag. Each is one run on its own machines, so a fifth means little.

| change | before the first fix | with it |
| --- | --- | --- |
| none | 0.47 after a milder shortage; 0.2 in two whole nights | 0.49 |
| every replica reads a light announced field | 0.16 | 0.35 |
| 32 blocks at once | | 0.47 |
| those two | 0.32 | 0.43 |
| 16 shared chunks, and more memory for them | | 0.47 |
| 32 blocks, 32 chunks and eight threads | 0.36 | |
| streams stay live for ten minutes, and every replica reads the field | 0.25 | |
| one line for shared and own chunks, and 32 blocks | | 0.62 |
| a spool of 13 GB | 0.57 after the milder shortage | 0.38 |
| the own replica | 1.09 and 0.80 after the milder shortage | |
| the own replica, and 32 blocks | 0.91 | 0.74 |
| **the own replica, 32 blocks and 16 shared chunks** | | 0.86; 0.88 with more memory |
| the same with a spool of 13 GB | | 1.75 and 0.75 |

Only the own replica shows a gain by itself here. The first fix showed its gain in the whole nights' backlogs, and in the rear's share of the turns, which `ChunkQueueTest` counts: 43 of 400 without it, and over 250 with it.
The wider limits went in as part of the best mix. The runs that are not listed gave 0.24 to 0.95, or up to 1.04 after the milder shortage.

**Wrong guesses.**

- **That the links were all of it.** Release 5 had stopped reading announced fields on every replica, so we brought that back for fields whose own share takes under a second. It halved the calm traffic between nodes, and did nothing for a late one.
  It is "Try reading a light announced field on every replica". It may well win back 4.1.0's calm waits, which we did not time.
- **That the late lane's limits were too small.** With them up to four times as wide, the whole streams still made 0.36. Only a count of the chunks on their way showed that the rear was not using its places.
- **That freezing the readers would show it.** After 30 s they all caught up within 15, since the spool had everything.

## What stands in the way

- **Rows are built twice.** Filters catch up first, and the spool fills with the blocks that they leave. From then on, each exposure is built for them and again for the whole streams. Such a node built 480 MB/s for whole streams that gained 130, and had one idle core.
  That is [the open bug](bugs/overload-lowers-the-rate.md). A larger spool cured one of two runs, and we do not know why not the other.
- **Late filters can be slow by themselves.** With the first fix alone, 35 and 50 filters of 40 to 900 alerts an exposure stayed 400 to 800 s behind in two nights, also after the whole streams were on time and with most cores idle. No night with both fixes showed it, but we did not find its cause.

We did not run the night on one machine, with fast links, with a roomy disk, or with replays beside it.
