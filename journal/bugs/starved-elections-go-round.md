# On starved processors the elections went round

**Found by** an independent hunt for [a wait of 675 s](tests-failed-on-a-starved-machine.md). It ran the recorded fault load on five nodes and a mirror, on three cores beside busy loops. A reader waited 681 s. Nothing was lost or wrong.

| share of the cores | fault | processor seconds | terms | exposures published |
| --- | --- | --- | --- | --- |
| all | a reboot of all, healed in 22 s | 59 | 1 | 5 |
| half | the same, well in 56 s | 202 | 2 | 109 |
| a fifth | none | 61 | 28 | 4 |
| a fifth | a reboot, not healed in 434 s | 258 | 49 | 0 |
| a fifth, with the first change below | the same, not healed in 413 s | 234 | 28 | 2 |
| a fifth, with all four | none | 28 | 0 | 27 |
| a fifth once the nodes listened, with all four | a reboot, well in about 170 s | 140 | 17 | 15 |

Each row is one run, and the last is an easier case than the two reboots above it. At a half, work went on at the pace that the cores allowed. At a fifth it was a livelock.

**Cause.** Every leader fell silent for a second now and then, and each new term threw away the matching that was under way.

| how a live leader lost the lead | change |
| --- | --- |
| Followers stood after 0.6 to 0.9 s. Only elections that failed lengthened that, and these succeeded | `Forbearance` counts the elections after which the old leader still answers. After two, a voter neither asks for nor grants a pre-vote for 2 s, and after three for 4 s |
| Ratis resigned if a replicator's thread got no core for 0.9 s, since that thread kept telling it that the follower was in touch | It is told in advance how long the follower stays so |
| Ratis resigned after a pause of 1.5 s | Its watch for pauses is stopped. No answer rests on a clock |
| A new leader counted its majority as soon as one replicator had started | One that has yet to start is not out of touch |

The first change alone passed a lighter script, with 4 and 5 terms in 90 s for 17 and 12. It did not cure the full load, where 7 of 11 leaders then resigned by themselves.
It also forgot its lesson after two minutes of success. A silence that it bears with now renews that time, which has not been run on real nodes.

**A wrong guess.** Threads that give way hold up each safepoint, and with their niceness taken away the lighter script had no election. But the full load still had 22 terms and one exposure in 346 s, so the niceness stays.

**What lost.** Longer timeouts for everybody would slow each failover. Counting all elections would slow the second of two real deaths.

**Cost.** For two minutes after such a spell, a leader's death takes up to 3 s longer to mend. Two more private fields of Ratis are used.

**Tests.** `ForbearanceTest`, with seeded pauses, and on real logs. An independent reader found that it still passes with any one of three pieces undone: the call of `Quorum.isLost` in `Leadership.tick`, the voter's not asking for a pre-vote, or its not granting one.
