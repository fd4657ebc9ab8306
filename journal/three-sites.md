# One cluster over three sites

**The problem.** Release 3 lost nothing over three sites, but knew nothing of distance. On six nodes it sent 1,000 bytes a detection across, where the files have 32. At ten exposures a second, alerts came six round trips after the acknowledgment. The lead stayed wherever it fell.

All figures are from three network namespaces on one machine, joined by links of 1 Gbit/s with BBR. R is 150 ms between any two sites, and the telescope, the subscriber and the leader are at site a.
The nodes shared eight cores with other work, so times without delay varied up to sixfold between runs. Each cell is the median of one run.

## Each change by itself

Six nodes. Times are in ms: to the acknowledgment; from then to the alerts. Release 3 had histories of 55, and the others of 10.

| | 200 rows, 10 a second | 20 a second | 40,000 rows | bytes across for each of those | a look-up |
| --- | --- | --- | --- | --- | --- |
| no delay, for comparison | 30; 39 | 32; 37 | 54; 165 | | 15 |
| release 3 | 386; 1,310 | | 554; 1,292 | 993 | |
| replicas ranked by site | 386; 932 | 386; 947 | 489; 224 | 96 | 200 |
| and several appends in flight | 337; 788 | 333; 827 | 521; 284 | 96 | 162 |
| and a file once for each zone | 331; 809 | 338; 895 | 527; 391 | 64 | 161 |
| and [pipelined decisions](pipelined-decisions.md), with other work of that day | 336; 173 | 367; 205 | 516; 291 | 64 | 163 |

The aims were 2 R more than without delay for each of the two times, and 80 bytes. Alerts need only 1 R, because the decision's file crosses while the exposure's entry does.
Three nodes with 5,000 rows 20 times a second, 5% jitter and 0.01% loss took about 350 and 200 ms. The 64 bytes are the same on three nodes and on six. Exposures of 200 rows cost about 160, since each has its entries and calls.

**A large file misses by one round trip.** BBR paces a burst by the rate that it has seen, and a connection that carries one file a second has seen little: plain TCP took 240 ms to fetch a megabyte there.
We thought of teaching each connection the link's rate with 30 MB of ballast, and did not try it. That would end BBR's start-up, after which [one lost heartbeat](pulled-feed.md) can cost seconds.
[Less ballast](losing-the-leaders-site.md) later removed that trip.

## What a site is

| option | verdict |
| --- | --- |
| A zone | Zones are often racks. Each rack would then do all the owners' work again |
| A second setting | One more thing to get wrong, and silently |
| The mean round trip | Load adds tens of milliseconds, so racks would part just when they are busy |
| The least of the last 20 pings, against 10 ms | Chosen. Load and jitter only add. It changes only by more than a quarter, so rankings hold still |

Reading showed two judges that took distance for a fault. A peer was silent after 0.24 s without a pong, which a far one cannot meet. And a leader counted every tick of 0.1 s with an open entry against its link, so lone entries at 150 ms could add up until it stepped aside. Both now allow for the trip.

## Appends

Raft's own check refuses a call that overtakes another, so several in flight cost nothing in safety. The transport keeps only small messages in order, so only 48 KiB travel together.
News of a commit or a quorum read used to wait until no heartbeat was open, which at 150 ms is never. That was the look-ups' 40 ms.

## A file for each zone

| option | verdict |
| --- | --- |
| Send to one voter of each site, and let the other fetch it later | With a site lost, all three remaining votes are needed |
| The other voter is asked to say when it holds the file | It could not tell this sync from an older one |
| The sender asks the first voter to pass the file on, in a small call beside it | Chosen. Each receipt is still for an ordinary write that began after the incarnations were read. Any failure, such as a node of release 3, falls back to a copy of its own |

Outside the leader's site an upload took four trips. A voter now clears it by its own copy of the ledger, which leaves three, and lets files cross during an election.

## The lead

`lead-zone` is one more reason in `Succession`. Each node judges only its own place, or nodes whose settings differ would pass the lead to and fro. Ratis's priorities would have been a third way to move the lead, and know nothing of files or shards.
Making the other zones stand late would have cost 3 s whenever the lead zone is the one that is lost.

## Losing a site

The aim was 3 s, and release 3 took up to 5.6 at two exposures a second. These are the longest waits from an exposure's being due to its alerts.

| lost | nodes, exposures a second | clients leave a dead site after | wait, s |
| --- | --- | --- | --- |
| a site without the lead | 3, 10 | | 0.7 |
| the same, with 5,000 rows in each | 3, 20 | | 0.6, in the samples of the first seconds |
| the same | 6, 20 | | 1.2 |
| the lead, the telescope's and the subscriber's | 3, 10 | 2 to 3 s | **4.7** |
| the same, with 5,000 rows in each, 15 s after another site returned | 3, 20 | 2 to 3 s | **about 7**, in the samples of the first seconds. The machine then needed over 40 s to work off the backlog |
| the same, with small ones | 6, 2 | 2 to 3 s | **5.3** |
| the same | 6, 20 | 0.3 s | **8.7** with a subscriber that moves, and **4.2** without |
| and with open connections, a first probe that carries an entry, and files that cross meanwhile | 6, 20 | 0.3 s | **8.4**, and **5.0** and **3.7** without |

**So the aim is missed when the leader's site is lost,** and those three changes, which save six trips by count, were lost in the noise. In both runs of over 8 s the subscriber moved to a node whose warm-up had been cut short for want of cores.
Opening its stream also took four quorum reads in a row. It now takes two, which only the rows of three nodes have.

The floor is about 2.6 s: 0.8 to miss the leader, 3 R for the votes, 1 R for the first entry, 1 R to find the leader, and the exposure's own trips.
Real logs in one process had a new leader after 1.46 s with three voters. With five they took 1.7 s, and at worst 2.7 in 30 tries. [Our own timer](shorter-election.md) made that 1.45, but at worst 13.8, so it stays off for five.

Six nodes, of which three ran release 3, also went on without site a, and all replayed the same bytes. With no warm-up, that cost 13 s.

[A later timeline](losing-the-leaders-site.md) accounts for the gap.

**Tests.** `DistancesTest`, `FarVotersTest`, `ThreeSitesTest` and `ThreeSitesEndToEndTest`. The simulation delays calls between sites, but not its model of the log.
