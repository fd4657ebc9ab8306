# old-mirror-gives-a-timeline-other-offsets

**Open. Found by** an independent test of [the new offsets](../kafka-offsets-without-a-clock.md), before their release.

**How it showed.** A survey was upgraded and restored while its mirror still ran 5.0.0. A consumer with the guide's rule for repeats read from that mirror, after its upgrade, and then moved to the nodes. The rule dropped all 1,200 new alerts.

**Cause.** A mirror of 5.0.0 does not know that a timeline draws its offsets, and serves high ones under the same `skytile-timeline`. Once upgraded it keeps them, since lower ones would be dropped by its own consumers. By the code, later timelines then differ too, and so do the offsets of a survey that 5.1 founded.

**Options.** We judged these on paper, and built none.

| option | outcome |
| --- | --- |
| The upgraded mirror takes the survey's offsets | Its own consumers drop every alert, without moving at all |
| The upgraded mirror gives such records another header | It is no longer a timeline's id, and does nothing while the mirror runs 5.0.0. The mark must also pass to later timelines, to mirrors that follow and through a promotion. This is the next to try |
| Nodes give a drawn timeline another header | It reaches every case, but breaks each program that compares the header with a timeline, as the manual of 5.0.0 allows |
| Nodes refuse a mirror of 5.0.0 once a timeline draws | All its subscribers stop just after a disaster, also those over HTTP |
| Forks keep the offsets of 5.0.0 | Wrong clocks and doubles skip alerts again |

**Meanwhile** the manual has mirrors upgraded first, and gives a rule for repeats that does not rest on offsets.

**Test.** `OldMirrorOffsetsTest`, which is expected to fail.
