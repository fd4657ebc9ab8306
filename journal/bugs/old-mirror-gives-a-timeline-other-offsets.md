# old-mirror-gives-a-timeline-other-offsets

**Open. Found by** an independent test of [the new offsets](../kafka-offsets-without-a-clock.md), before their release.

**How it showed.** A survey was upgraded and restored while its mirror still ran 5.0.0. A consumer with the guide's rule for repeats read from that mirror, after its upgrade, and then moved to the nodes. The rule dropped all 1,200 new alerts.

**Cause.** A mirror of 5.0.0 does not know that a timeline draws its offsets, and serves high ones under the same `skytile-timeline`. Once upgraded it keeps them, since lower ones would be dropped by its own consumers. By the code, later timelines then differ too, and so do the offsets of a survey that 5.1 founded.

**Options.** We judged these on paper.

| option | outcome |
| --- | --- |
| The upgraded mirror takes the survey's offsets | Its own consumers drop every alert, without moving at all |
| The upgraded mirror gives such records another header | It is no longer a timeline's id, and does nothing while the mirror runs 5.0.0. The mark must also pass to later timelines, to mirrors that follow and through a promotion. |
| Nodes give a drawn timeline another header | It reaches every case, but breaks each program that compares the header with a timeline, as the manual of 5.0.0 allows |
| Nodes refuse a mirror of 5.0.0 once a timeline draws | All its subscribers stop just after a disaster, also those over HTTP |
| Forks keep the offsets of 5.0.0 | Wrong clocks and doubles skip alerts again |

**A second reader's attempt,** also on paper. The consumer's rule keeps a highest offset for each header, and a mirror of 5.0.0 cannot be changed. So one of three things must hold: the nodes give the mirror's offsets, they give another header, or the mirror serves nothing. Each is a row above. A new header on the upgraded mirror alone does not reach a consumer that read there before the upgrade.

| further option | outcome |
| --- | --- |
| Nodes also serve the offsets of 5.0.0, as a second name for each alert | A consumer that moves has no commit there, starts at the nodes' own offsets, and still drops them |
| Nodes tell an old mirror a false time of the fork, from which it works out the drawn offsets | It would work for `alerts`, but not for a survey that 5.1 founded. The mirror would publish that time in its notices, keep it after its upgrade, and found a survey on it at a promotion |

**A third reader's attempt,** as commit c6b0300c, is the mildest refusal that 5.0.0 allows. Nodes told an old mirror that each drawn timeline was *unheard of*, in which it gives out no offset. We ran it with a real mirror of 5.0.0, through an upgrade of the survey and a restore:

| | outcome |
| --- | --- |
| The mirror's offsets once it was upgraded | All 441 the same as the node's |
| Its streams before that | Served |
| Its own Kafka consumer, which never moved | Got nothing and no error, while `/readyz/kafka` said `ok` |
| Its `/v1/notices` | 503, so nobody there hears of the fork or of a withdrawal |

That ends the skip, and stops every sound consumer of such a mirror with no alarm. The next commit removed it.

Each cure harms more users than the bug, which needs an old mirror, a fork in that window, a move, and that rule.

**Meanwhile** the manual has mirrors upgraded first, and gives a rule for repeats that does not rest on offsets.

**Test.** `OldMirrorOffsetsTest`, which is expected to fail.
