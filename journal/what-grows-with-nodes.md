# What grows with the number of nodes

## The problem

Twelve nodes of two cores [published 1.6 and delivered 2.0 times what three did](growth-at-full-size.md), because a row cost nearly twice as much there. The aim is 3 times.

Except under the heading of the quiet machine, each figure is one run on a shared machine of 32 cores, at a load of 80 to 300. The same code varied by up to a third between runs, so the time for matching is the control.
A pair such as 6.6; 12.4 is core-µs a row, first to publish, and then to publish and deliver in twelve parts.

## The account

Both columns have exposures of 400,000 rows, the default memory, and about 4 s of load. The first is from before the changes below, and the second has all but the rehearsal of calls.

| threads | 3 nodes of 4 cores | 12 of 2 | why it grows |
| --- | --- | --- | --- |
| parsing, matching, cutting and flushing | 3.1; 3.6 | 3.1; 2.9 | it does not |
| building and sending | 0; 3.0 | 0; 2.9 | it does not |
| calls between nodes | 0.3; 0.4 | 1.0; 2.4 | three quarters of the alerts and slices cross a link, and a chunk of 4,096 alerts takes about nine calls |
| compilers | 0.6; 1.6 | 1.4; 2.2 | each node compiles the same code, once in its life |
| the control thread | 0.1; 0.2 | 0.3; 0.4 | heartbeats, pings, and a few steps for each exposure |

The compilers' work has no peak: after a node was ready it optimized 1,100 methods, about two fifths of that time for Netty, Jackson and our transport.
Besides these, the five voters each did about 1.5 times the work of another node, and on separate cores the busiest sets the rate.

## What gained

| change | by itself |
| --- | --- |
| `FreqInlineSize=100` | On six nodes the optimizing compiler fell from 0.9; 2.3 to 0.6; 1.4, and from 13.8 to 10.7 core-seconds before a node was ready. `PaceBench` was no slower side by side, though a walk allocates 800 bytes for 610. A small `bench paced` cost 189 core-µs for 184, while its floor rose by a fifth |
| The rehearsal makes 8,000 calls to a private port | On twelve nodes that compiler took 0.7; 1.8 for 1.1; 1.8, in a run whose matching was 1.3 times slower. A start takes 2 s longer. **This work is moved before readiness, not saved,** and a node whose rehearsal is cut short goes without |
| In a backlog the voters take turns to cut exposures for all replicas | A voter fell from 1.26 times the mean node to 1.20, with exposures of 100,000. The total fell by 2 to 6%, which is within the noise. A lone exposure is still cut by every voter, since one link would carry all its slices |
| A leaf's filter also bounds its short curves, so a list reads each leaf only once | Listing takes 260 to 440 ns a row, where it took 530 to 700. A cached leaf takes 850 bytes for 550. A field that is seen once gains little |
| No lambda for each alert, piece or array | About 100 ns a row by the profile, and 100 more on twelve nodes |

The last has a general cause. With [no traps](first-exposures.md), the compiler also gives up its intrinsic for `allocateInstance`. So every lambda that captures something is allocated through the runtime, for about 40 ns. That was 2.4% of a backlog.

## What did not

| try | result |
| --- | --- |
| An AOT cache with profiles, trained on this very load | 6.7; 13.7 against 6.6; 14.4. The optimizing compiler took 0.8; 1.2 against 0.6; 1.7, and 3 core-seconds more before readiness. That is not worth 107 MB and a training run for each build |
| `MaxInlineLevel=5`; thresholds seven times as high | The first spared nothing. The second halved the compiler while publishing, spared nothing while delivering, and made calls a fifth dearer |
| `PerMethodTrapLimit=1` | Settled code is quicker: a walk took 1,100 ns for 1,280, and matching's reads 450 for 480. But methods are compiled twice, so a short run cost 7.0; 15.3 for 6.6; 14.4, and a first exposure would pay for that |
| The parallel collector | 7.5; 17.3 for 9.0; 20.5, but with 67 full collections on six nodes |
| Chunks of a whole sheet, for a third of the calls | Calls took 2.1 for 2.4, in a run whose other stages were also quicker |
| Hedging the voter in turn like any replica, in "Let the voters of a large cluster take turns to cut a backlog" (4e06f2fc) | A slow voter answers pings, so all replicas waited up to 2 s for it. With one stopped nine tenths of the time, publishing paused for 1.96 s. "Let a voter that lags miss its turns at cutting" (86bdd03e) gave 0.65 s, on a less busy machine |

A wrong lead: with `memory-mib=1024`, twelve nodes spent 4.5 core-µs a row on collections and on the barriers that each marking cycle sets on compiled methods. At the default it is about 0.7. Small heaps are no model of a large cluster.

## On a quiet machine

Single runs at b804fffd, over 16 million rows in exposures of 400,000, in millions a second, with core-µs a row in brackets.

| nodes x cores | published | delivered | busiest node over the mean |
| --- | --- | --- | --- |
| 3x2 | 1.12 (4.9) | 0.44 (12.2) | |
| 12x2 | 2.07 (8.0) | 1.00 (19.6) | 1.32; 1.14 |
| 3x8 | 2.60 (7.2) | 1.26 (16.9) | |

**Twelve nodes give 1.85 and 2.3 times what three do, so the aim is missed.** The earlier 1.6 and 2.0 were over 8 million rows, which doubles the compiler's share, so this does not show how much the changes gained.
The longer run also has longer histories and more merges. On the shared machine, 3x8 cost 14.3 core-µs before these changes and 14.8 after, so three large nodes gained nothing measurable.

The same three nodes with four times the cores give only 2.3 and 2.9 times as much. So two thirds of the rise in a row's cost comes with 24 busy cores, and not with more nodes: against 3x8, twelve nodes pay 11 and 16% more.
We suspect caches and memory that one machine's cores share, and have not shown it. Separate machines would tell.

## Other cases

- 99% of an exposure of 2,000,000 rows over 10 million stars reached a subscriber in 1.6 to 2.1 s, three times. The aim is 3.
- One crowded field, in 80 exposures of 200,000, cost 6.5 core-µs a row. So 120 of 400,000 need 13 s or more on 24 cores, and the aim of 12 s is missed.
- The ZTF table's 13,637 exposures took 51 s and 219 core-seconds, against 252 s and 474 in 3.1.0, both at a load near 200.
- On nine nodes, a voter's death paused a backlog for 1.8 s.
- **An owner that is slow within its grace slows all.** One of nine was stopped for 180 ms in every 200. It never lagged by 0.4 s, so it was kept, and the rate fell from 28 to 11 exposures a second.
  Adding up an owner's lag would catch it, but also an owner that merely has a field's densest tiles. That was not built, so [the bug is open](bugs/owner-within-its-grace-slows-a-backlog.md).

## What saturates next

These are estimates from the profiles, and have not been run beyond twelve nodes.

| limit | cost | reached at |
| --- | --- | --- |
| Overlapping exposures are matched one after another, in three calls that each wait for the slowest owner | 0.1 to 0.2 s for each, under load | 2 to 4 million rows a second in one crowded field, on any number of nodes. Separate fields go twelve at a time |
| The leader's steps for each exposure | 14 ms of its control thread on twelve cold nodes, and it grows with them | about 70 large exposures a second: 3 million rows of ordinary ones, or 28 million of crowded ones |
| Every voter receives, hashes and syncs every row, and sends a fifth of the slices | about 27 bytes in, 29 out and 0.2 core-µs | 20 million rows a second on four cores, or 4 million on a link of 1 Gbit/s |
| Calls shrink, since every exposure and every chunk goes to all owners | an owner has 4,000 rows of a crowded exposure on 100 nodes, and 400 on 1,000 | about 100 nodes |

So 100 nodes of four cores should publish 10 to 20 million rows a second of separate crowded fields at most. A thousand would add storage and subscribers, but no rate.
For more, files would have to go to rotating groups of nodes and not to the voters, and a field to a few dozen owners and not to all.
