# Release 3 against 2

The aim was the hardware's limit for the main job. The job became 7% to 25% faster, and stays at two to four times its floor. Nearly every target of speed is missed.

## Both releases in turn

3709484 and cc84d1c8 took turns on an idle machine of 32 cores, with release 3's `bench` as the client of both. [The manual](figures-of-release-4.md#method) has the method.
Each cell has three runs' medians, in seconds; of four exposures it is the higher middle one. The field grew from run to run, so compare by position. The floors are from release 3's runs.

| case | target | floor | release 2 | release 3 | |
| --- | --- | --- | --- | --- | --- |
| ordinary, one node: first alert | 0.025 | 0.001 | 0.075, 0.066, 0.050 | 0.052, 0.052, 0.051 | missed |
| 99% | 0.060 | 0.03 to 0.06 | 0.150, 0.172, 0.152 | 0.127, 0.158, 0.134 | missed |
| crowded, one node: first alert | 0.09 | 0.001 | 0.21, 0.26, 0.23 | 0.15, 0.18, 0.19 | missed |
| 99% | 0.35 | 0.33 to 0.37 | 0.80, 0.96, 0.89 | 0.65, 0.75, 0.78 | missed |
| crowded, three nodes, not announced | a tenth more than release 2 | 0.28 to 0.41 | 1.03, 1.01, 1.02 | 0.77, 0.86, 0.90 | met |
| 20 whole streams and 280 filtered | 1.15 times the floor | 0.85 to 0.93 | 1.96, 2.19, 2.19 | 1.82, 1.92, 2.04 | missed |
| a backlog of 120, one run | 12 | not timed | 49.5 | 44.9 | missed |
| the first exposure after it; the second | 1.25 times usual | 0.91 | 2.14; 1.99 | **2.44**; 2.08 | slower, in this one pair |

The verifier was off, since it needs about two minutes for each crowded run. An earlier pair of ordinary runs, at 799e9c5e, had it on and was right. There both releases took 0.149 s,
and release 3 used 0.80 core-seconds against 0.68. Its first ordinary exposure after a start was slower in all four pairs: 0.22 to 0.30 s against 0.21 to 0.28.
The host kept the machine waiting most in release 2's second run, which flatters that pair.

**What failed.** We first loaded each field once, and copied the folder back for each run. Every run after the first hung, most likely at [the guard](voter-guard.md) against an older disk.

## Where the time goes

| release 3, seconds from the acknowledgment | decided | published | first alert | 99% | core-seconds | release 2: published; core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary, one node | 0.025 | 0.027 | 0.052 | 0.134 | 0.64 | 0.051; 0.63 |
| crowded, one node | 0.116 | 0.122 | 0.179 | 0.752 | 4.2 | 0.192; 4.8 |
| crowded, three nodes, not announced | 0.172 | 0.182 | 0.242 | 0.856 | 7.5 | 0.227; 8.1 |
| 20 and 280 | 0.113 | 0.123 | 0.183 | 1.920 | 38.7 | 0.205; 40.4 |
| after the backlog | 0.417 | 0.422 | 0.717 | 2.443 | 22.6 | 0.280; 23.4 |

- **Deciding** alone takes the whole target for a first alert, and the first chunk adds 0.03 to 0.06 s.
- **The rest is processor time.** On one node, 4.2 core-seconds on 8 cores are 0.53 s. With 300 subscribers, 38.7 and the readers' 8.9 on 32 cores are 1.5 s. [Building](chunks-and-cursors.md#what-is-left-building) is the lead that remains, and our code could remove it.
- **The backlog** took 737 core-seconds against 713, which is 23 s of all 32 cores. It was saved in 10.5 s against 8.6. Fewer syncs could not help on this fast disk. We did not profile it.
- **After the backlog**, publishing came 0.14 s later than in release 2. We did not find why, nor why the rest was slower; [merges that wait](merging-by-day.md) are a suspect.

## Far mirrors

Release 2 did not run beside these: its column is from earlier runs, with fewer bytes of alerts. Release 3's first rows are at d450c28, and those marked * at earlier builds of [the pulled feed](pulled-feed.md).

| case, in seconds | target | floor | release 2 | release 3 | |
| --- | --- | --- | --- | --- | --- |
| crowded: median; worst of 100 | 0.7; 1.5 | about 0.6 | 1.20; 5.5 | 1.39; 1.97 | missed |
| ordinary | 0.18 | 0.18* | 0.33 | 0.37 | missed |
| a mirror of a mirror | 0.3 more | | 1.4 to 2.3 | 1.31, with a first byte 0.24 later | met |
| a stock kernel | 0.2 more | | 1.4 | the rows 0.2 later* | only the feed was timed |
| a follower freezes | 0.5 more | | up to 3.3 more | 0.42 more | met at the median |
| the leader freezes | 1.8 more | | 1.4 to 3.6 more | 1.79 more; 3.0 at worst | met only at the median |
| 20 mirrors; 100 | 1.6 times the floor, plus the first row | 0.5; 2.3 | 5 to 9; 22 to 29 | 3.2; 5.6, on mirrors of 2 cores* | missed |
| 300 through relays | 4 | 2.3 | 40 to 56 without | 4.7 for the feed* | missed |
| deciding beside them | 1.25 times | | up to 2.3 s with 99 | 1.21 times* | met |
| a cold mirror, announced | 1.1 times warm | | 1.5 to 2.2 | 1.01 times, on a near link* | met there |
| the feed's bytes a detection | 19 | 19.1 for the rows | 25.5 | 21.9* | missed |

The stalls are gone, but the median is no better. The feed is whole at 0.29 s and the first byte comes at 0.45, so 0.94 s is the mirror's building and sending.
The same run at c2dd090, on other machines, gave 1.16 and 1.51 s, with 0.68 s for that step. The machines may explain it, or deferred merges in a much-visited field.
The runs on one machine speak against merges, but do not settle it: over 30 visits release 3 stayed ahead, though its nodes were restarted twice, and its lead in core-seconds shrank from 25% to 8%.

## The other targets

These were timed on earlier builds of release 3, mostly on a busy machine, and never in turn with release 2.

| case | target | release 2 | release 3 | |
| --- | --- | --- | --- | --- |
| crowded in 8 parts | 0.2 s | | 0.81 to 0.89 s | missed: [ready histories](chunks-and-cursors.md) were not built |
| the median filter among 300 | 0.4 s | as the others | 0.91 to 0.98 s | missed: whole streams take the cores |
| 280 that return | 5 s | 10.7 s | 11.6 to 14.4 s, with a new exposure meanwhile | missed, and perhaps slower |
| 16 JSON streams | 1.25 times plain sockets | 18.8 s | 4.0 to 4.6 s | no floor recorded |
| [floods](classes-of-work.md) of 300 clients | | | 15 of 24 within their targets | partly missed |
| syncs for a flush | 8 | 1,035 | 8 | met |
| bytes written a detection | 150 | 454 | 198 as a backlog, 285 live, with the idle merges | missed |
| a mirror's first copy | 200 MB/s | 87 to 105 | 284 to 345, but a live reader waits a tenth longer | partly met |

Not timed: year ten, a fast reader beside slow ones, cold fields and their backlog, 12 and 100 nodes, and a killed upstream. The targets for slow voters were not part of these runs.
