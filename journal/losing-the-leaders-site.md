# Losing the leader's site

**The problem.** Alerts waited 3.7 to 8.7 s when the leader's site was lost, and the aim is 3. [The first attempt](three-sites.md#losing-a-site) had no account of the gap.
The rig is the same: R is 150 ms, and the telescope and a subscriber lose their node with the leader. A throw-away build printed every call between nodes, with its start and its time.
The nodes shared eight cores on a machine whose load was 60 to 170, so **the counts of trips below hold, and the totals are upper bounds.**

## The timeline, and the floor

| step | floor, s | seen before, s | why more |
| --- | --- | --- | --- |
| a follower stands | 0.8 | 0.6 to 0.7 with three voters, and 0.9 to 1.0 with five, from the end of the cutting | five use Ratis's timers |
| pre-vote, early vote, vote | 3 R: 1.25 | 3 R | |
| the first entry commits | 1 R: 1.4 | 3 R in three of five elections | cause 1 |
| the uploads' node finds the leader | 1 R: 1.55 | 1 to 2 R | it has one question open at a time |
| the waiting exposures are saved | 2 R: 1.85 | 2.0 to 3.5, and once 9.4 | causes 2 and 3 |
| their decisions cross, commit and reach the other site | 2.5 R: 2.2 | 2.8 to 4 | cause 3, and the backlog's own work |
| a subscriber that moved has its stream | 2 R, beside the last two | 4 R, and 6 R by count with a digest | cause 4 |

A kill is noticed no sooner than silence, since both wait for the same timer.

| cause | change | gain by itself |
| --- | --- | --- |
| 1. The lost leader's last entries had reached one survivor only. The first call to the other was refused, and then came an empty probe | The first call starts where that voter's vote said its log ends | 2 R |
| 2. A voter let a file cross during the election only if it knew the previous exposure to be on its way. It did not know that of the lost leader's last ones, so often no file moved until there was a leader | Rows that have reached a voter count as on their way | The files' whole crossing: 2 R or more |
| 3. The survivors' connection was open, but had never carried a file. Seconds' worth of files met TCP's first window, and those under 64 KiB shared the heartbeats' connection | All files take the saving lane. Each new far connection carries 8 MB of ballast, in doubling steps that stop at a slow one | The first files of 70 to 94 kB took 0.18 to 0.23 s, where they took 0.5 to 0.6 |
| 4. A stream checked its digest, then read the status, and then the rest | The reads set out together. One that turns out older than another is asked again | 2 R, or 4 R with a digest |
| 5. Among five voters, one granted a pre-vote to a log that was too short to win. Ratis takes its own grant for a sign of the leader, so it refused the longest log | A strictly longer log is granted a pre-vote too | It cost 0.85 s in one of four elections. The fix is tested, and not timed |

**The ballast also mends the lone large upload.** 40,000 rows were acknowledged in 368 ms, where they took 516 to 691, and 50 without delay. Six nodes took 353 ms, and sent 64 bytes a detection across. BBR paces by the rate that it has seen, and keeps that while the connection idles.
We had feared that ballast would end BBR's start-up, after which a lost heartbeat can lower its estimate. It stops at 4 MB a step, below what fills this link. It was not tried with loss. Cubic forgets the window when idle, and gains nothing.

## What it comes to

Unless a row says otherwise: three nodes, ten exposures of 4,000 rows a second, a silent loss, and clients that leave after 0.3 s. These are single runs, and the longest waits from an exposure's being due to its alerts.

| | the machine's load | subscribers of the two other sites | the one that moves |
| --- | --- | --- | --- |
| before | 63 | 3.6, 3.7 s | 5.2 s |
| with changes 2 to 4 | 76, and a vote's sync took 0.5 s | 7.1, 7.1 | 7.2 |
| with changes 1 to 4 | 100 to 170 | 3.5, 3.3 | 4.8, and its stream stood still for 3.1 |
| the same, after b had been away for 17 s and then c for 9 | the same | 3.6, and 8.4 at c, which had just returned | 3.9, and still for 3.0 |
| all changes, at 20 exposures of 5,000 rows a second | 70 | 4.2, 4.3 | 5.0, and still for 3.0 |
| six nodes, 20 exposures of 200 rows a second, before, without warm-up | about 65 | 3.6, 3.8; then 3.4, 3.3 | 4.1, still for 3.2; then 3.4, still for 2.5 |
| the same with changes 1 to 4: silence, then a kill | 160 | 14, 16; 4.8, 4.9 | 15; 4.7 |
| with all changes and the warm-up: silence, then a kill | about 65 | 2.8, 2.7; 2.9, 3.2 | 3.2, still for 2.6; 2.9, still for 2.0 |

**So the wait is about 3 s under a light load, and the aim is missed at peak load,** where all nodes and clients had eight shared cores. There the waiting exposures were acknowledged 1.8 s after the loss, which is the floor, and their first alerts came 1.2 s later.
On six nodes, the site's return and the lead's move back to it once cost 5.3 s, which we did not trace.
A site without the lead cost 1.0 s. Every replay had the live stream's bytes.

What is left above the floor is the backlog's own work, and the slow start of the moved subscriber's new connection. The third round of votes is [the price of slow disks](shorter-election.md).

## Wrong guesses

- Files took 2.5 to 7 s to cross when the rig had raised the delay from nothing 4 s before the loss, and at a constant delay only at a load of 160. We take that for BBR's memory of the shortest round trip, which lasts 10 s. Earlier figures of over 8 s may have had the same cause.
- We first had a new leader repeat all entries past its own commit index. As we know Ratis, it refuses a call that starts at or below the follower's commit index, so that only moves the miss.
- Holding a heartbeat at a candidate until it leads would save 0.1 s on average, by count. It was not built.

**Tests.** `FarVotersTest`, `GrantedPreVoteTest`, `WarmLinksTest`, `StreamRangeTest` and `ThreeSitesTest`. The simulation has the ballast, the early files and the reads, and no model of elections.

## On a quiet machine

One run each at ce9808e6, before the change to pre-votes, with 5,000 detections twenty times a second. The leader's site was cut off in silence.
With three nodes no alert came for 2.8 s, and the worst exposure waited 3.4 s from when it was due. With six nodes those were 3.1 and 3.7 s. The worst upload took 2.7 and 2.8 s of that.

## Far elections, a second time

On six real nodes at peak load, three losses of the leader's site held uploads for 2.7, 2.6 and 4.6 s, against a floor of 1.85. The disks were nearly full by the third. So we timed the election by itself: real logs in one process, three sites 150 ms apart, twenty entries a second, and the leader's site cut off in silence.
Cells are the seconds until a new leader had committed, over 18 to 24 losses on a busy machine.

| | five voters: median; worst | three voters |
| --- | --- | --- |
| before | 1.65; 2.85 | 1.56; 2.25 |
| a far voter is asked for no early vote in the first election | 1.64; 3.41 | 1.34; 2.07 |
| five stand by our own timer, and give way to the longest log and the lowest id | 1.56; 1.98 | |
| **both** | **1.33; 1.79** | |

The floor is 0.75 s and three round trips, which is 1.2. With five voters the first change gained nothing by itself, because a fifth to a third of the elections split, and that hid it.
[The timer had been dropped for five](shorter-election.md) for just such splits. They came from a voter that granted one pre-vote and then refused a better candidate with an equal log, and from a candidate that went on though it had given way.

**Counting the early vote would save the same round trip everywhere, and is not safe.** The candidate has not reached that term when it asks. A voter that is wiped meanwhile learns only the old term from those who vouch for it, and may vote again.

Five voters of one site keep Ratis's timers, so nothing changes on one starved machine. A far leader that pauses for 0.8 to 1.3 s now always loses the lead, as among three voters, where it often did. Two false alarms still lengthen that to 2 s.
A far voter with a slow disk may need one more vote, which is 0.9 s.
The whole wait, from an upload to its alerts, was not timed again.
