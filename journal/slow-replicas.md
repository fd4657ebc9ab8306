# Passing over a slow replica

## The problem

A crowded exposure asks every node for something. If one of them is paused, a plain timeout must be long enough for
an honest cold read of several seconds, and that is then the wait of every exposure until the node is given up.

## Options

Both are in commit `c783eb4`, where `-Dskytile.twoAtOnce=true` picks the second.

- **Ask another after a delay.** When an answer is 120 ms late, ping the node. If it misses the ping, ask the next
  replica as well, and ask that node last until it is heard again. A node that answers pings gets 2 s.
- **Ask two at once,** and take the first answer.

We timed them alternately, three runs each, with six nodes on one idle 32-core machine, so that half the reads are
remote. The nodes skipped their warm-up, which inflates the core-seconds of both. Medians, in seconds:

| case | after a delay | two at once |
| --- | --- | --- |
| ordinary, no fault: wait | 0.485, 0.209, 0.182 | 0.231, 0.237, 0.178 |
| the same: core-seconds | 5.75, 3.24, 2.98 | 4.39, 4.42, 3.55 |
| half an ordinary, a node paused: wait | 0.372, 0.423, 0.425 | 0.116, 0.137, 0.154 |

The first run of the first column was slow in everything, and its virtual machine waited 15 s for the host's processors. We
show it, but weigh the other two.

## The choice

After a delay. Two at once hides a pause completely, which is 0.28 s better, once for each pause. But it builds every
alert twice, for a fifth to a third more processor time, and on separate machines it doubles the traffic between nodes.
There the wire is what limits a crowded exposure, on every exposure of every night.

We had expected two at once to cut the tail when nothing is wrong, too. It did not: the worst exposures were 0.25 to
0.28 s, against 0.22 to 0.24 in the two quiet runs.

The first call stays open when a second is made. Cancelling it on a missed ping looked tidier, but on a link whose
round trip is longer than the ping's patience every call would then fail for ever.
