# A shorter election, and the rules for slow voters

## The problem

A new leader decided 1.4 to 3.2 s after the old one failed. The timeouts of 0.6 to 0.9 s did not explain that, but Ratis's source did.
A follower sleeps for a whole timeout, and only then looks at how long the leader has been silent. So it notices after one to two timeouts.
The new leader then waited 0.24 s to find the frozen one's replicas silent, and a subscriber on the frozen node waited 1.4 s before it moved.

## When to stand

These are from three or five real logs in one process, on three cores of a busy machine. The leader is cut off 30 times, with an entry on its way.

| option | three voters: median; worst | five voters | verdict |
| --- | --- | --- | --- |
| Ratis's timer alone | 0.94 s; 1.28 | 0.86; 1.30 | **Kept for five** |
| our own timer, at 0.6 to 0.7 s | 0.66; 0.76 | 0.63; 1.49 | Dropped. In one of eight bursts with at most a core for each node, the lead moved. That log was lost, but the same load showed collections of 0.5 to 0.75 s |
| at 0.8 to 0.9 s | 0.83; 1.37 | 0.78; 2.08 | Dropped. It gains little |
| at 0.7 to 0.8 s | 0.74; 0.81 | 0.74; 2.01 | **Chosen for three** |
| shorter timeouts in Ratis | not tried | | The same number limits a slow disk's vote, and says when a pre-vote is refused |

Our timer asks for pre-votes itself, and then uses the call of a hand-over. A leader that pauses for over 0.8 s now always loses the lead, where before it often did.

With five voters one election in six took 1.5 to 2 s. We guessed that the voters ticked in step, but a random phase changed nothing. The likelier cause is that
a voter which grants one pre-vote refuses all others for 0.6 s, so candidates with logs of different lengths share the grants. Three voters cannot do that.

## What a subscriber sees

Clients now give a quiet node 0.6 s to answer, not 1 s. Each heartbeat to the leader is also watched as a call to a replica is, so the next leader already knows that it is silent.
The latter was not timed by itself. These are `bench-failover --scale 0.05` on three shared cores, as the worst wait beyond the usual one.

| | the leader freezes | it is killed |
| --- | --- | --- |
| release 2.0 | 1.45, 1.41 s | 0.74 s |
| our timer at 0.6 s, alone | 1.40 s | 0.74 s |
| at 0.8 s, with the quicker clients | 1.14, 0.94 s | 0.93 s |

So at this size the gain is the clients'. A run at full size did not finish in the time that it was given, so the target of 1.8 s is shown only at this scale.

## A slow voter that becomes necessary

A preloaded library queues one follower's syncs at 0.45 s each, plus their bytes at 2 MiB a second, as [before](five-voters-one-slow.md). After a burst of 223 ordinary exposures
the leader is killed. Votes are now asked for ahead in the first election too, and the store flushes into one file. These are single runs, with all nodes on three cores.

| case | a leader, s | the first exposure, s | later ones, s | target |
| --- | --- | --- | --- | --- |
| three voters | 7.2 | 11.5 (10.5 before) | 3.7 to 4.6 | 8.5, **missed** |
| the same, without the rest during an election | 10.7 | 15.6 | 3.8 to 4.6 | |
| the same, without the rest while uploads wait | 7.6 | 13.4 | 9.3 to 10.2 | |
| five voters | 1.2 | 6.1, where 1.0 was usual | 0.3 to 0.6 | 5 more than usual, **just missed** |
| five voters, and one was dead already | 8.4 | 16.9 (27 before) | 5.3 to 7.5 | 20 |

With three voters the slow disk is busy for all of the 11.5 s:

| syncs | s |
| --- | --- |
| files and entries that were under way, and one old file that was begun before the election was noticed | 4.3 |
| one vote, where there were two | 0.9 |
| Ratis closes a segment, opens the next, and records the voters | 2.4 |
| the record of the commit bound | 0.9 |
| the exposure's two files and two entries | 3.2 |

The vote that was saved is lost in the luck of what was under way. Only a voter that never fetched old files could be sure of an empty queue. In the case of five voters
the exposure was acknowledged after 1.4 s, and we did not trace the rest.

## Which rules can go

We hoped that cheap flushes would make the two rests needless. The table shows that they are not: fetching old files alone takes half of such a disk. Neither had a test, and now each has
one that fails without it. The other rules of [the count](one-judge-of-health.md#the-count) were read against their tests, and not each removed in turn. One condition went: that votes are asked for ahead only after a failed election.
With the new timer, the count has not fallen.
