# A night over far links

## The problem

Every far figure was of one subscriber and one exposure. The main job is a night, with hundreds of subscribers, cold fields and a lost machine.
[The manual](figures-of-release-2.0.md#a-whole-night) has the set-up and the result. This is how it was checked, and what it found.

## Checking 168 GB on 24 machines

| option | verdict |
| --- | --- |
| `bench night --clients`, where each machine replays and verifies the night | Hours on each, and over the far link |
| one verifier on a second cluster with the same night, since alerts are deterministic | Built first. It made 45 MB/s on 8 cores, mostly in its plain search for upper limits, and was stopped after a quarter |
| **checksums from that second cluster for everything, and the verifier on every 50th exposure** | Chosen: 9 and 12 minutes, side by side. 1.25 million alerts were verified, and all 300 streams had the due checksum |

The second cluster had one node, and the timed one eight, so the equal checksums also show that the cluster's size changes no byte.
Waits use the machines' own clocks, which agree within tens of milliseconds.

## What it found

The cluster published ordinary exposures after 0.10 s at the median and 0.43 s at worst, and crowded ones after 0.8 to 3.0 s. The exposure at which the node froze took 2.0 s, like its neighbours.
The rest of the wait was on the way out.

**All 20 mirrors followed the first URL.** Our clients start on a random node, and the mirror did not. So one node sent 200 MB for each crowded exposure, on a link
that carries under 100 MB/s in small packets. When it froze, all moved to the second.

**Congestion was taken for death.** A mirror left its upstream when any one of its eight connections was quiet for 1.5 s. On that full link single connections were, and 16 times
a mirror left a healthy node and began the exposure again. The slowest mirror's crowded waits were 15.4, 11.5, 8.6, 5.0, 20.5, 12.3, 5.7, 9.0, 3.7 and 8.4 s.

A mirror now starts on a random node, and leaves only when all its connections are silent. The two changes were not timed apart, and the night was not run again.
The second is only part of a cure: a connection that holds its share of a file reads no further, so once all the others hold theirs, one that stalls still ends the feed.
With them, 20 mirrors and 80 stand-ins on three nodes had a feed of 1 GB after 3.5 s, in large packets. With 280 stand-ins plain TCP itself needed 9 to 16 s,
and whole machines went silent for over 1.5 s, so real mirrors still moved, up to three times in four exposures. A wrong move costs a repeated exposure, and nothing backs that off.

**Filtered readers are bound by bytes.** Together they took 307 GB, which is 1.8 whole streams, and 4.3 to 8.5 s for a crowded exposure.

**Cold mirrors are bound by their disks**, at this pace: each field comes back after 19 s, and merges run 30 times as often as in a real night.

**The test machines are part of the figure.** The warm mirrors' slowest wait had a median of 3.6 s in the first hundred exposures, 1.1 s in the next 300, 2.7 s in the next 300, and 0.7 s
in the last 500. A test of 100 more machines ran beside the first 600, and the mirrors had spread over several nodes by the last 500. The two causes cannot be told apart.

## Two stalls that are not explained

In other runs a mirror twice took 5 s longer than usual, in 26 exposures. Once the second mirror of a chain left the first for lack of news from a quorum. The other time no log had a line,
and the cluster had published after 0.08 s.
