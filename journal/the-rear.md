# The rear

This mends [delivery at any lateness](delivery-at-any-lateness.md), whose readers were meant to cost the same whenever they came. They did not.

## The problem

A crowded exposure reached 300 subscribers twice as slowly as in 4.1.0, and [a late node could stay late](bugs/overload-lowers-the-rate.md). Filters take little, so they ran ahead, and each had whole blocks built. The spool lost those before the whole streams came.

## Where the time went

These are shares of the three nodes' processor time, from async-profiler, on 16 cores of a busy Xeon. *Before* is 71e5026c, whose delivery is that of 5.0.0. The crowded load is `bench crowded --history hit --announce 4 --full 20 --filtered 280`.
The backlog is `bench backlog --full 20 --filtered 280 --fields 10 --pause leader`, with a mean history of 33. We have no profile of it from before, since that run [hung on the frozen node](#wrong-guesses).

| | crowded, before | crowded, after | backlog, after |
| --- | --- | --- | --- |
| **time**, in s | 3.0 to 3.3 | 1.7 to 1.8 | 12.7; 5.0.0 took 19.8 |
| the limit: plain sockets for the same bytes, in the same run | 0.54 | 0.59 | not run |
| decided; the first alert, in s | 0.06; 0.19 | not noted; 0.25 | |
| the nodes' core-seconds | 40 | 22 | 154; 5.0.0 took 231 |
| the sockets' threads | 13% | 25% | 18% |
| the spool of histories by object: finding, copying, following | 30% | too little to list | too little to list |
| histories and heads from the store | 9% | 26% | 31% |
| collector; compiler | 10%; 5% | 3%; 6% | 8%; 5% |
| idle, of all 16 cores | 11% | 10% | |

So the machine was busy, and had to be given less to do. The wait is that of the last subscriber; the benchmark does not give the others' ends. On nine machines, [below](#nine-machines), we have those.

## The options

| option | verdict, by reasoning unless it has a figure |
| --- | --- |
| Write all that filters pass to files | It costs a disk, and a small spool brings the trap back. It stays as the second line, for slow readers |
| Build beyond the spool only at a low priority | It needs no judge of readers. But any slow reader would put the filters among the replays, and niceness does not reach other nodes or the collector |
| Hold filters up to a time limit, as 4.1 did | The limit passes in a shortage, and afterwards the gap cannot be closed without breaking the filters' minute |
| Judge a reader by all the time that it has kept the node waiting | A sound reader collects that during a long recovery, and loses its place just then |
| **Hold all to a window of bytes ahead of the hindmost prompt stream** | Chosen. [The manual](../docs/internals/streaming.md#the-rear) has the rule |

The window is counted in the stream's cursor, before it orders. A wait inside the queue of chunks would have let waiting filters take every place that the rear needs.
The rear also replaced the newest exposure as the measure of lateness. Trailing, behind and a replay's start were three rules against the present, and now are one lag against the rear.

## What each change gained

The crowded load again, one run of three exposures each. Runs of one build differ by about 0.1 s.

| build | wait, s | core-seconds |
| --- | --- | --- |
| before | 3.03 | 39.7 |
| 4.1.0 | 1.77 | 22.2 |
| the rear, with demand known by position, and [short histories from the own replica](a-row-beside-release-4.md) | 1.73 | 21.3 |
| and dense short histories skip the spool by object | 1.78 | 21.9 |
| and blocks share their call's memory, where they were copied | 1.79 | 22.0 |

So the first step is the whole gain, and we did not split it further. The other two stay since they remove work that the profile showed: the look-ups by object, and a copy of 6%.

## On a quiet machine

5.0.0 and 7ebb12f0 took turns on 32 AMD EPYC threads. Our own time limits cut 5.0.0's first two runs, while the host was taking much of the machine, and every run of the backlog. All runs that are shown were verified.

| load | 5.0.0 | now | floor |
| --- | --- | --- | --- |
| crowded, to 300 subscribers | 3.05 s | 1.49, 1.55, 1.39 s | 0.81 to 0.89 s |
| crowded, in eight parts | 0.63 s | 0.57, 0.46 s | 0.1 s |

`bench paced --shape 3x8 --history hit --seconds 16` needs no blocks, and has not changed. On the idle Xeon, in one run each, its 99th percentile was 0.90 s at b0f6a145 and 0.95 s on 5.0.0, for 271 core-seconds in both. The streams were checked against each other, but not by the verifier.

## Late readers

`bench scattered --shape 1x2 --set memory-mib=1024 --interval 0.53 --cold` never recovered on release 5. In one verified run all were on time 70 s after their return, from 50 s behind, at 1.22 times the calm rate. The calm load took half of the node, on this machine.

A night of 330 exposures at half size on 3x4 lost its leader. The survivors then had two cores each for 60 s, and shared one for 40 s. The worst wait was 26 s, and all were on time within about 15 s.
5.0.0 did as well there, with 28 s, though it wrote 2 GB of spool where we wrote 0.2. So that night, whose calm load is a quarter, is too light to show the trap.
At twice that pace the worst wait was 38 s, and all were on time about 30 s after the shortage. That is one verified run, with no run of 5.0.0 beside it. Its spool grew to 2.4 GB, so some streams must have fallen behind the rear; we do not know which.

In the simulation, with no room for files, 5.0.0 builds a backlog 1.98 times. After a shortage it is still 10 to 15 exposures behind when it should have recovered, in three seeds of four, and does too much work in the fourth. `RecoveryTest` has both.

## Nine machines

On one machine each of three nodes holds every shard, and links cost nothing. What does a backlog take on nine machines of four cores, where two thirds of the histories cross a real link?

It had 40 exposures, four of them crowded, and four more behind them, with a mean history of about 60 to 75 by their bytes. The leader froze halfway through the uploads. Its subscribers began on the other machines, so their move is not timed.
Twenty whole streams and 280 filters of 1% were read by a small Python program on their node's machine. All whole streams of a run had one checksum; the filters were not checked. The releases ran one after the other on one store, so later runs have more bytes.

| | 5.0.0 | | d90d57ef | under a profiler | |
| --- | --- | --- | --- | --- | --- |
| a whole stream, GB | 6.4 | 7.5 | 7.3 | 8.3 | 8.0 |
| all published, s | 12 | 12 | 14 | 12 | 13 |
| half of the machines done; the last, s | 41; 45 | 46; 54 | 36; 40 | 43; 51 | 35; 41 |
| seconds a GB | 7.0 | 7.2 | 5.4 | 6.1 | 5.1 |
| computing; in the kernel; idle; taken by the host, in % | 40; 28; 22; 8 | 40; 31; 20; 8 | 48; 32; 13; 5 | 40; 30; 21; 8 | 39; 31; 22; 6 |

**The limit** is 17.6 s for 7.3 GB: plain sockets carried 4.9 GB to each machine from its peers, and 24.5 GB to its readers. So we are at 2.2 times that, and the aim of 30 s is missed. In the new build's runs, the last machines had three whole streams, where others had two.
Every machine must get every history, and the links' tunnels and the readers take about a third of its cores. Of a node's own time, the store takes 30%, its links 18% and the subscribers' sockets 8%.

## Wrong guesses

- **That the time went on reading the store twice.** The store had 9%, and the spool by object 30%. We take it that lost blocks fell back on that.
- **That whoever waits for the node is worth waiting for.** An independent test broke that in [five ways](bugs/the-rear-holds-up-an-idle-node.md) within the hour. One was a hang.
- **That a lone stream cannot hold itself up.** It did, for 20 ms at a time, while the rear's position was stale. `PipelineTest` showed it.
- **That `bench backlog --pause` worked.** Its subscribers never left a frozen node. They now do after 2 s.

## What stands in the way

- **1.3 s for a crowded exposure.** The first alert comes after 0.22 s, and the sockets then need 0.85 s of all cores. Nodes and readers take 34 core-seconds in all, which is over 1.05 s of 32 threads. No step of the nodes but the sockets and the histories has over 7%.
- **A reader that is a minute behind by its own doing, with a full disk.** Those on time must have each row built now, and it must have the row built again. If the node cannot afford both, it could gain only if the others waited past their minute. It then stays behind until the load falls.
- **A dead node under `bench paced`.** [The load needs 17.5 cores](where-the-time-goes.md#what-stands-in-the-way), and two nodes have 16. A new profile at a quarter of the size was flat: sockets 31%, compiling 10%, rendering 7%, the spool 7%. At a size that two nodes carry, [the wait is 1.4 s](bugs/false-alarms-delay-a-real-failover.md).
- **Not run:** the night among two billion objects. [Whole nights at full size](nights-with-the-rear.md) came later. Filters that stay behind beside idle cores did not show again, so their cause is still unknown.
